# N683: a late B withdraws a timeout that it had only put off

State: open

**Found by** a model that tried to break the fix of [W22](W22-late-failures-reach-nobody.md) on real nodes. The last release has it too.

**How it showed.** Under `ask followed by answer within 2s`, a key had an ask at 0 s, a newcomer's late answer at 0.3 s, and an unanswered ask at 0.8 s. The truth is a violation at 2.8 s.
The verdicts were a violation at 2 s, its withdrawal and a plain notice. In random traces, 29 of about 10,000 failing slices ended so.

**Cause.** `LateSuspects` spares an event that can only end such an instance, since the earlier timeout stands for the later one. That holds if the timeout is a suspect, as during a silence. Here it is withdrawn,
and nothing remembers the second ask, which the instance ignored.

**Test.** `LateFailuresTest.aNewcomersEndThatOnlyPutOffATimeoutIsASuspect` is the known bug.

**Left.** No fix was built. The event could be a suspect whenever the rule has a timer and `Doubts.lost` makes late news of it. Every such withdrawal would then come with a suspect, though nearly all are right.
