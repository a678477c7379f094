# V39: a reboot with spools on disk withdrew true violations

State: partly fixed

**Found by** a model testing the emitters on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| All violations since the host's sources were retired | The adopter or agent reopened each, and closed it with a gap from its last promise until now | A retired source that comes back only to say that it died adds no gap: its retirement covered that | `GapEdgesTest` |
| All since 1970 | A log that the cluster had never heard of had no promise to start its gap from | The gap starts 2 s before its header was written, or before its first event. A log that was watched, and that the cluster has forgotten, makes none | `ClientRelayTest.afterARebootALogThatWasNeverHeardOfIsAGapOnlySinceItsStart` |
| The first again, after a failover between a Java adopter's hello and its close | Only the primary's memory knew that the source had been retired | The lane logs that, and the source's next frame | `GapEdgesTest`, with a failover. A source that ran again is still a gap |

**Cost.** None. **Left.** The second start rests on the host's wall clock, since nothing else survives a reboot.

`ClientRelayTest.andThatStartDoesNotRestOnTheWallClockOfThatBoot` shows it, and is expected to fail. Starting the gap at the last time that an agent saved has not been tried. It would need that time kept across the next agent's start, and does not help a host with no agent.
