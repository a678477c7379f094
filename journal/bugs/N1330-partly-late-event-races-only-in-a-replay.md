# N1330: a partly late event races with an earlier step only in a copy that replays

State: open

**Found by** seed 6000071368 of the simulator, which breaks `SAME_VERDICT_EVERYWHERE` at `ad627b29`.

**Cause.** A newcomer's event happens at 9.41 s, and a tag lifts it to 9.89 s. The lane's frontier is at 9.63 s, so it accepts the event, and logs the earlier part of its bound as a late event.
A live copy has already called a step at 9.55 s a violation, and now withdraws it. A copy that replays the log sees the accepted event's whole bound, so the step races with it, and is a suspect at once.

The step ends as a suspect either way, but may be listed as one twice.

**Not built.** Races should see only the part of the bound that lies after the frontier. The lane does not rewrite accepted records, so the router would have to cut it.

**Test.** The seed is in `seeds.csv`, where it is expected to break that invariant.
