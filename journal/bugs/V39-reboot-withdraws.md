# V39: a reboot with spools on disk withdrew true violations

State: fixed

**Found by** a model testing the emitters on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| All violations since the host's sources were retired | The adopter or agent reopened each, and closed it with a gap from its last promise until now | A retired source that comes back only to say that it died adds no gap: its retirement covered that | `GapEdgesTest` |
| All since 1970 | A log that the cluster had never heard of had no promise to start its gap from | The gap starts 2 s before its header was written, or before its first event. A log that was watched, and that the cluster has forgotten, makes none | `ClientRelayTest.afterARebootALogThatWasNeverHeardOfIsAGapOnlySinceItsStart` |
| The first again, after a failover between a Java adopter's hello and its close | Only the primary's memory knew that the source had been retired | The lane logs that, and the source's next frame | `GapEdgesTest`, with a failover. A source that ran again is still a gap |

**The second start rested on the host's wall clock.** One that was fast put the gap after the lost events, so a false violation stood.
The gap now starts no later than a cluster time that is known to be before the source's start.

| Client | That time |
|---|---|
| Python, Node, Go | The agent marks each new folder with the time of its scan before. For its first scan, that is the reading which the last agent saved, in any boot |
| Java | Each process that knows the time saves it every 30 s beside spools that are on disk (`LastKnownTime`). A source that starts without the time reads it |

**Test.** `ClientRelayTest.andThatStartDoesNotRestOnTheWallClockOfThatBoot` failed until then. `DeliveryTest.orFromItsHostsLastKnownTimeSinceItsWallClockMayHaveBeenFast` is Java's.
`afterARebootALogThatWasNeverHeardOfIsAGapOnlySinceItsStart` now has an earlier agent's reading.
`finds/emitters/reboot_gap_misses_unheard_java_events.py` passes, as does its control. No real process was run with a wrong wall clock.

**Cost.** In a spool folder that has never had the cluster's time, such a gap covers all the past again, and the violations that it could have averted become suspects. Nothing tells a right wall clock from a fast one there.
