# N683: a late B withdraws a timeout that it had only put off

State: fixed

**Found by** a model that tried to break the fix of [W22](W22-late-failures-reach-nobody.md) on real nodes. Release 8f41992a has it too.

**How it showed.** Under `ask followed by answer within 2s`, a key had an ask at 0 s, a newcomer's late answer at 0.3 s, and an unanswered ask at 0.8 s. The truth is a violation at 2.8 s.
The verdicts were a violation at 2 s, its withdrawal and a plain notice. In random traces, 29 of about 10,000 failing slices ended so.

**Cause.** `LateSuspects` spares an event that can only end such an instance, since the earlier timeout stands for the later one. That holds if the timeout is a suspect, as during a silence. Here it is withdrawn,
and nothing remembers the second ask, which the instance ignored.

The first guess was that this takes a timer. It does not: after `lock`, a late `unlock` and a second `lock`, a true `open` was withdrawn too. A gap that is announced late does the same with no event at all.
A withdrawal says that the violation *could* have been averted. That is the meaning of a suspect, and the step would have been one if the news had come in time.

**Fix.** `Withdrawer` gives a suspect with each withdrawal. Its ID follows from the withdrawal's, so it is stored once. It lists no gaps, since two searches may blame different news, and one ID must have one content.

| Option | Outcome |
|---|---|
| The late event is a suspect if the rule has a timer and the event is news | Not built. It misses the door and the late gap, and suspects events that withdrew nothing |
| The withdrawal itself carries `suspect` | Not built. Destinations sort each verdict under one subject, so no suspect would be sent |
| Remember ignored events, and judge again | Not built. It costs healthy traffic memory, as in [N284](N284-recent-ends-fill-the-memory.md) |
| A suspect for each withdrawal | Chosen. Traffic that withdraws nothing is unchanged |

**Cost.** A withdrawal that was right raises a suspect too, and a storm of withdrawals stores twice the verdicts. Withdrawals that were stored before the upgrade get none.

**Tests.** Three in `LateFailuresTest`: the timeout, the door and the gap. `WithdrawalsTest` demands exactly one suspect, through restarts. `GapsPropertyTest.aSliceThatFailsWithItsLateEventsHasAViolationOrASuspect` had missed the bug,
because it counted withdrawn violations. It now leaves them out, and also plays rules of one sentence. Without the fix, 28 of its 127 seeds fail.
`everyViolationThatLateNewsMakesFalseIsWithdrawn` now also demands that every failure of the accepted events stands as a violation or a suspect, which all 127 failed.
