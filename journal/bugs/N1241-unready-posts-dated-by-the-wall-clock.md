# N1241: a wall clock that was set moved the gap for posts that an unready node had turned away

State: fixed

**Found by** seed 171000898 of the simulator, at `4f778539`.

**How it showed.** Violations from the run's first seconds were withdrawn, for a `delayed` gap that began 2.6 s before the cluster existed.

**Cause.** A process that never gets cluster time saved when it turned posts away by its wall clock. The next process converted that by its own wall clock, which had been set ahead by 10 s.
[N684](N684-cut-off-node-restarts.md) had left this as a limit. It is worse than the seed shows: a gap that is moved misses the post, so a false violation stands.

Reading found a second way. The desk dates what its own process turned away by counting back from now. After a guess of the time that lost most of an outage, that reaches to before the outage.

| Option | |
|---|---|
| Start the gap at the node's last saved cluster time | Only as the last resort, since a node that was down for days withdraws days of violations on the posted types |
| Save the cluster time that the process would vote for | Not built alone. After a loss of power, with no emitter to ask, that is the wall clock again |
| Save all the clocks, and count from both sides | Built |

**Fix.** The file has the stretch on the monotonic clock, and a `ClockSnapshot`. If the machine stayed up and the time was not guessed, the uptime dates it exactly.
Otherwise the gap covers the counts from both sides that do not rest on the wall clock. If there is none, it covers all the time since the node last had cluster time. It never starts before the time that the node had saved earlier. Nor does the desk's own count.

The leader also drops every vote whose round trip is negative, where [N1022](N1022-a-vote-with-a-negative-trip.md) dropped it only in the election. Such votes could make a leader's pause look like a jump, or pass for prompt when an election was reviewed.

**Tests.** `PostLeasesTest.whateverIsDoneToItsWallClock` (8 of its 9 cases failed before) and `aGuessOfTheTimeDoesNotMoveThatGapToBeforeTheOutage` (both did), `ClockKeeperTest.votesWithNegativeRoundTripsDoNotTurnItsPauseIntoAJump`, and the seed.

**The first fix fell short.** It trusted the wall clock where nothing else could date the stretch. A model that reviewed the known issues pointed out that a clock which is wrong for just that boot would still give a false violation.
`aWallClockThatIsWrongForOnlyThatBootDoesNotMoveTheGap` showed one at 8 s ahead, and the last resort above cured it.

**So did the second.** A node that had never had cluster time had no time to start from, and still believed its wall clock. Its gap now covers all the past.
`PostLeasesTest.norDoesItOnANodeThatNeverHadTheTime` failed until then.

**Cost.** That gap withdraws every violation that posts without promises could have averted, and each becomes a suspect. It takes a new node that turns such posts away, hears from no emitter, and loses its machine before it is first ready.
