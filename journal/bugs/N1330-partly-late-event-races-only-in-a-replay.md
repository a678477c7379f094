# N1330: a partly late event races with an earlier step only in a copy that replays

State: fixed

**Found by** seed 6000071368 of the simulator, which breaks `SAME_VERDICT_EVERYWHERE` at `ad627b29`.

**Cause.** A newcomer's event happens at 9.41 s, and a tag lifts it to 9.89 s. The lane's frontier is at 9.63 s, so it accepts the event, and logs the earlier part of its bound as a late event.
A live copy has already called a step at 9.55 s a violation, and now withdraws it. A copy that replays the log sees the accepted event's whole bound, so the step races with it, and is a suspect at once.

The step ends as a suspect either way, but may be listed as one twice.

**Fix.** While a rule's cut is short of the lane's frontier, the engine cuts the event's bound there, and ends the stretch there (`PartlyLate`). After that the bound is whole again, since the event's own windows and matches need it. That is why the router could not cut it once and for all. It waits for [level 2](../doubt-and-levels.md).

**Tests.** `OneVerdictTest.anEventRacesWithNoStepThatItsLaneHadLetBeJudged` and the seed, which both failed before. `EveryHistoryTest` makes an event of each slice partly late, and demands that no false violation stands, and that violations do not depend on batches.

**Cost.** A copy that is behind now reports such a violation and withdraws it, as one that keeps up does. It used to give only the suspect.
