# N54: a webhook that fails on some verdicts gets the others minutes late

State: fixed

**Found by** a model that tested the fix of L9 on real processes. baf7057 had it too, and worse. Nothing was seen to be lost.

**Cause.** One count of failures slowed everything. A new notification that failed was followed by a rest of up to 15 s, which gathered the next bad verdict, so every notification failed and the count never fell.
And verdicts that had failed alone took as many turns as those that had only been sent with them.

**First fix.** Only those that failed alone without being blamed got a queue and a pause of their own. That helped with a 403, and not with a 500 or a 400: two minutes after the load, 99 of 150 good verdicts still waited.

**Fix.** New verdicts, those that are set aside and those that failed alone each back off by their own failures (`Pacing`), and lone ones go last. While anything is set aside, a notification that gets a 500 is set aside at once.
A 500 is halved as promptly as a 4xx. With a 500 or a 400 for every sixth verdict, the tester's script now gets all the others.

**Tests.** `PacingTest` runs those turns in virtual time, and also counts the calls to a receiver that is down. It could not run on the old code, whose pauses were sleeps. `CourierTest.aVerdictThatGetsA500HoldsUpNoLaterOne` failed before. I took its time limit out, and a model that reviewed it showed that it then passed on the old code, so it has one again.

**Cost.** A receiver that fails on everything gets up to three calls in 15 s, and one that answers 500 gets about 25 quick ones first.
