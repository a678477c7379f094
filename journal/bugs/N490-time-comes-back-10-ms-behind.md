# N490: cluster time once came back 10 ms behind after an outage

State: fixed

**Found by** the fault check, in one run on four busy cores: `faultcheck/run local --seed 1 --seconds 180 --partitions --rate 2000 --sources 8`.

**How it showed.** Every node was restarted. For 4 s an emitter's bounds were about 16 ms wide and held the truth. They then narrowed around a time that was 9.7 ms behind, which broke `TIME_RUNS_TRUE`.
No verdict was false, but a timer that spanned the outage was too long by that much.

**Likely cause.** The error is one step of the uptime, which counts in 10 ms. A node measures an outage by its monotonic clock only if the uptime agrees within one step, and otherwise by the uptime.
Rounding alone can use up that step, so any pause between the two readings chose the coarse clock. The fix of [W26](W26-a-containers-own-uptime.md) had just put a file's reading between them.

**Fix.** The uptime is read last, and the monotonic clock may be two steps ahead of it. No suspension can put it ahead.

**Test.** `ClockHolesTest.aBusyNodeStillTakesTheTimeFromItsMonotonicClock`.

## The whole kind

That cause was never proved. A vote that was slow on the network, a coarse uptime or an emitter on a busy machine could each shift the time by up to 20 ms, and nothing covered that.

**Fix.** Each vote says how exactly its witness was set and read. A wall clock that a witness bears out has that error too, and its distance from the witness. The leader adds half the vote's trip, and takes the most exact of the votes that agree.
If that one may be over 2 ms off, the leader waits for better votes until the election is 1.5 s old. It then calls the time a guess, which is a `clock` gap for the rules that measure time. It logs every vote with the result.

**Weighed.** Widening all bounds for as long as the longest timer would spare the gap. But it would make races of healthy traffic for days, and each new leader would have to inherit it.

**Tests.** `ClockElectionTest.aTimeThatMayBeOffByMoreThanIsNegligibleIsAGuess` and `aDelayedOrCoarseVoteWaitsForAnExactOne`, and `ClockHolesTest.anOutageThatOnlyACoarseUptimeMeasuredIsAGap`.

**What it uncovered.** For some seconds after an outage, emitters' bounds are wide, so a second outage then is a guess too. After two guesses in a row, the gap started at the lane's frontier, from before any of them, and seeds 61000279, 94000584 and 140000029 had needless suspects.
A guess within 30 s of another now keeps that one's last sure time.

**Cost.** A restart of every machine is now a gap also if the emitters that ran on can be read only to between 2 and 20 ms, as on loaded machines. If only the nodes restart, the leader's own monotonic clock is exact, and there is no gap.

## Beside a running clock

That left a restarted leader that takes the time from a running node. With 26 ms of delay one way, it was 13 ms off. It stated that error for up to a minute, but a timer that spanned the election did not carry it.

**Fix.** The same rule holds: the leader waits 1.5 s for a vote whose round trip is within 4 ms, and then calls the time a guess.

**Weighed.** The leader's own uptime needs no network, but cluster time has leaned and drifted away from it while the node was down. Handing the lead to a running node would spare the gap, but needs the guess too, for when that fails.

**Test.** `ClusterTimeTest.aRestartedLeaderOnASlowNetworkKeepsTheTimeOrCallsItAGuess`.

## Needless guesses

Those two rules made the cluster guess where it had not before, and the simulator's oracle was given three excuses for that. They have been taken out again, and two causes mended.

| Cause | Fix | Test |
|---|---|---|
| A restarted leader guessed after 1.5 s of delay | If every other clock runs on, it states its error and waits up to a minute for a prompt vote, which puts the time right. It guesses after that, or as soon as another node needs the time | `ClockKeeperTest.aRestartedLeaderPutsRightWhatASlowNetworkShifted` and the next two |
| With no leader, readings grow loose. An emitter that had taken them was a worse witness than one that had heard nothing | Its last tight reading still counts, and fades by 100 ppm | `LooseReadingsTest` |
