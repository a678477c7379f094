# N24: the upgrade from 0.1.0 changes the meaning of `followed by ... never both` in mid-instance

State: partly fixed

**Found by** a model that compared a cluster's verdicts across an upgrade with the `check` of both releases.

**How it showed.** Twins differed, and 11 of about 885 violations were in neither release's `check`.

**Cause.** By reading: the form's machine changed under the same version, so that a trigger after the outcome starts a new round. Each copy switches at its own checkpoint.

**Fix.** Only that of [V42](V42-upgrade-from-the-first-release.md): twins now go on from one checkpoint.

**Left.** Instances that 0.1.0 began still end under the new machine. They should end under the old one, with a switch at one time in the logs, as for an edit. That needs
the old machine kept in the compiler, and was not built.

**Test.** `OldDataFoldersTest.anInstanceOfTheFirstReleaseEndsUnderTheMeaningThatItBeganWith`, marked as expected to fail.
