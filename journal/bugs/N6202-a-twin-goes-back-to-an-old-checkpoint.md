# N6202: a trailing twin dropped its state, and fell further behind

State: fixed

**Found by** `bench/timeline --pause 60` on two nodes. A twin said that it would take its leader's state, and came back from its own checkpoint, 90 s behind.

**Cause,** from reading. It asked once its leader was within 5 s of the clock. A leader gives its state only when it has caught up, and one refusal ended the attempt.

**Fix.** It asks once the leader is within 1.5 s, and goes on asking for 4 s.

**Test.** `BacklogTest.itGoesOnAskingALeaderThatRefusesAtFirst`, which fails if one refusal ends the attempt. The limit of 1.5 s has none.
