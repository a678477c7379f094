# N4124: a suspension forgets the violations that a gap held back

State: open

**Found by** a tester, which is a model, with `finds/promises/small_wrongs.py suspended`. Its control passed.
It showed in 2 of 2 runs, one of them of `held_back.py`. A deadline is missed while a source is silent, which gives a suspect. The rule is
suspended and resumed. The source returns with no events, and the violation never comes (P36). It does come after seven kinds of edit.
The manual gives this outcome only for a rule that is removed or renamed.

**Cause,** not traced. The held violations probably go with the suspended version's instances.

**Test.** `SuspendedRuleTest.evenIfTheRuleWasSuspendedMeanwhile`, an expected failure.
