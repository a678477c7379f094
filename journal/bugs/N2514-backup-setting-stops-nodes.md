# N2514: a mistyped backup stopped nodes, and a backup lost suspensions

State: fixed

**Found by** a tester, which is a model, with `finds/operations/small_wrongs.py`, cases `setting` and `suspended`.

**How it showed.** `"events/age-ns": "7d"` stopped nodes at each start. A suspended rule ran again after `restore`.

**Cause.** Values were committed unparsed, and suspensions were not saved.

**Fix.** `restore` checks numbers, mutes and destinations first. A stored value that is no number counts as unset, so a cluster that has one starts. Backups list the suspended rules.

**Test.** `RuleChangesTest.aSettingThatIsNoNumberStopsNoNode`. The refusal and the suspensions have no test in the suite.

**Cost.** A restored rule runs for the moment between its `apply` and its suspension.
