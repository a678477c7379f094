# N310: after a failover, a newcomer's gap left out its first events

State: fixed

**Found by** the simulator, in seed 93005097. It has not been tried on real processes.

**How it showed.** A new source was cut off for 3 s. Its hello was logged, every node lost power before its events were, and its host then died. Its `died` gap began 2.7 s after its first event.
That loss was not reported, and violations that those events would have averted stood.

**Cause.** Promises are not logged, since the frontier stands for them. So a new primary took every watched source to have promised up to the frontier. A newcomer that is older than the frontier has not.

**Fix.** The lane logs that a watched source is behind its floor, and from when, and logs again when it has caught up (`SourceGaps.noteArrears`). A new primary starts from that time.

The note is in the same entry as the source's first contact. For a source that posts it at first followed with the lane's next frontier, so a failover just after the first answer still lost it, and the gap began 4.4 s late.

**Tests.** `LateNewcomersTest`, and the seed. For posts and relayed logs, `OwnTimesTest.aNewcomerThatIsBehindKeepsTheStartOfItsGapThroughAFailoverRightAfterItsFirstAnswer`.

**Cost.** Two notes for each such source. They use a field of `Note.Standing` that was 0 for watched sources, so no format changes.
