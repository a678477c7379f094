# V42: after the upgrade from 0.1.0, a raised limit hid violations, twins differed, and the old `alerts` crashed

State: partly fixed

**Found by** a model that followed the runbooks on real processes.

**Twins.** What becomes of a checkpoint of 0.1.0 depends on its cut, and twins' cuts differ. Now only one twin upgrades its checkpoint, and the other takes its
state. The reproduction passes. `OldDataFoldersTest.twinsUpgradeOneOldCheckpointBetweenThem` tests only that it does so, since the stored folder did not
show the difference. The cost is that the second twin waits for the first, for up to two minutes. After that it upgrades its own, and they may differ again.

**The old command.** A page of verdicts had changed under the same media type. It is now version 2, and a request for version 1 gets an error that says to upgrade the
command. `StoredVerdictsTest` covers it.

**Left.** Raising the limit of an `at most` rule whose instances come from 0.1.0 can still hide violations, with no gap. No fix was built.
`OldDataFoldersTest.raisingALimitOfTheFirstReleaseHidesNoViolation` is marked as expected to fail. See also [N24](N24-upgrade-changes-a-meaning.md).
