# N3963: twins differ after all nodes are killed inside `upgrade finalize`

State: fixed

**Found by** a tester, which is a model. This is its account. Nodes logged that a copy and its twin differ, from 3 and
9 s after the kill. The checker found no wrong verdict. It showed in two of three runs of an edited
`finds/clocks/examples_under_faults.py`, with bounds of 5 ms, drops, late events, dismissals, and rules that go and
return. It did not show in one run with those faults and no upgrade, or in one with only drops and the upgrade.

**Cause.** Neither the kill nor `finalize`. Both releases were built to log each part of each rule's digest. The twins differed from the first late event on, while one still ran 0.2.0, and only in `QuietKeys`.
This release keeps those for rules with parents too, and `refused` had no test of the level. Its entry never ends, so the twins still differed after the upgrade. A second tester, also a model, traced it to the same line.

**Wrong guesses.** That each twin had upgraded a checkpoint of its own: the format has not changed. And that the digests of steps differed too: that log also printed stopped versions, which share a key with their successors and are not compared.

**Fix.** Below level 2, a rule with parents notes no refused event. None is needed, since its keys' doubt ends only a quiet time after a gap that lies in level 2.

**Test.** `FirstLevelDigestTest` demands the digest that c0e276ff gives, and failed before. `finds/versions/twins_differ_after_finalize.py` showed the bug in two runs of two.

**Left.** Nothing reunites twins that differ for any other reason.
