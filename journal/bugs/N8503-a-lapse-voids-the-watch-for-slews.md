# N8503: sources that died in an outage became `clock` gaps, if their adopter once stood still

State: fixed

**Found by** a tester, which is a model, with the record check's scenario of processes that are born in an outage, on three cores.

**How it showed.** After 35 s with every node down, events of short-lived Java processes had bounds of 3 to 4.5 s. That gave 330 to 400 needless `clock` verdicts in each run, and in one it withdrew nine true violations.

**Cause.** Nothing can tell how far a time daemon slewed the clock while no process watched it, so such time counts a tenth. A probe showed that the adopter had watched for the whole outage. But when the cluster came back the host was starved,
and its sender stood still for 1.6 s. `Slews` kept only the latest unbroken run, so all the time before that counted as unwatched. It also counted lapses from after the reading that bounds the event.

**Wrong guess.** That the measure of the clock's rate failed on crowded cores, which also assumes a tenth. It never did.

**Fix.** It keeps the last 256 lapses, and counts only those between the event and the next reading. A slew in such a lapse is allowed for as before.

**Test.** `ErrorBoundTest.norIfItsAdopterStandsStillForAMoment`, which also checks that each event is within its bounds. All five cases failed before.
The scenario failed in both runs before, and passed in the one after. Its alerts are still up to 89 s late: 35 s of outage, 30 s of waiting for newcomers, and the backlog on three cores.
