# N4124: a suspension forgot the violations that a gap held back

State: fixed

**Found by** a tester, which is a model, in 2 of 2 runs. A deadline is missed while a source is silent, which gives a suspect. The rule is
suspended and resumed. The source returns with no events, and the violation never came. It did come after seven kinds of edit.

**Cause.** A suspension stops the version, and `Doubts.stop` closed its tracker, which has the held violations and the gaps that hold them.

**Fix.** A suspended version keeps those two until nothing is held (`SuspendedRule`). It hears of late events, of gaps that reach back before its stop, and of ends and dismissals, by the same code as a running one.
Snapshots already carry both, so no format changed. At the stop it drops the violations that a race bears on, since races are forgotten then, and those whose error bound reaches past the stop.

**Tests.** `SuspendedRuleTest.evenIfTheRuleWasSuspendedMeanwhile`, which was an expected failure, and `butNotOneThatALateEventPrevents`, also across a split.

**Cost.** None for a rule that holds nothing back. A twin of 0.4.0 still forgets them, and the other twin reports them.

## Rules with look-ups

These were at first left out. A late event can change what another event was matched with, and the matches go at the stop, so a release seemed unsafe.
That was a wrong guess. A stopped rule with look-ups already takes each late event for a gap with unknown keys, and such a gap holds back whatever it could have prevented. So the exception was simply removed.

**Tests.** `SuspendedRuleTest.orHasALookUp` was an expected failure. `ChangedLookupsPropertyTest` has a silent source bring random events after the suspension: no violation may be false, and with no such event all must come. It fails without the fix.

**Cost.** If the source does bring late events, other keys' suspects of that time stay suspects.

## Old texts

A text that had been replaced, and was still finishing its instances, also forgot what it held back, since only the newest text counted as suspended. Now every version that a suspension stops keeps it.
`SuspendedRuleTest.orWasChangedAndThenSuspended` failed before.

**Left.** Removing or renaming a rule forgets what it holds back. The suspects stay.
