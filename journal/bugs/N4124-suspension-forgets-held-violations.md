# N4124: a suspension forgot the violations that a gap held back

State: partly fixed

**Found by** a tester, which is a model, in 2 of 2 runs. A deadline is missed while a source is silent, which gives a suspect. The rule is
suspended and resumed. The source returns with no events, and the violation never came. It did come after seven kinds of edit.

**Cause.** A suspension stops the version, and `Doubts.stop` closed its tracker, which has the held violations and the gaps that hold them.

**Fix.** A suspended version keeps those two until nothing is held (`SuspendedRule`). It hears of late events, of gaps that reach back before its stop, and of ends and dismissals, by the same code as a running one.
Snapshots already carry both, so no format changed. At the stop it drops the violations that a race bears on, since races are forgotten then, and those whose error bound reaches past the stop.

**Tests.** `SuspendedRuleTest.evenIfTheRuleWasSuspendedMeanwhile`, which was an expected failure, and `butNotOneThatALateEventPrevents`, also across a split.

**Cost.** None for a rule that holds nothing back. A twin of 0.4.0 still forgets them, and the other twin reports them.

**Left.** A rule with a look-up still forgets them. A late event can change what another event was matched with, and the matches go at the stop, so a release could be false.
`SuspendedRuleTest.orHasALookUp` is an expected failure.
