# L24: the upgrade from 0.1.0 misread the checkpoints of some one-line rules

State: fixed

**Found by** a model that tested upgrades on real processes, following the changelog.

**How it showed.** A cluster of 0.1.0 had `no charge after freeze until unblock`, where `unblock` names the child. After the upgrade two of
three nodes stopped with `ArrayIndexOutOfBoundsException`, and the lanes no longer reached back far enough to replay.

**Cause.** A snapshot packs a step's source, trigger and state into one number, with as few bits as the compiled rule needs. It did not say how many.
The next release gave these forms a third state, so it read two bits where 0.1.0 had written one.

**Fix.** Snapshots of version 5 state both widths before each run of rows. Version 3 is read with the widths of the form's outline, which is the
machine that 0.1.0 ran. A chunk that passes its checksum and still indexes out of bounds now makes the checkpoint unusable, and stops no node.

**Test.** `OldDataFoldersTest.everyOneLineFormKeepsItsInstances`, on folders that 0.1.0 and baf7057 wrote with every form in them.

**Cost.** Two bytes for each run of rows, and a new format version.

**A wrong guess.** The first test passed without the fix. It compared only states and verdicts, and the misreading is silent when the halved
number names a source that the snapshot has already had: the instance is right, and its evidence names another source. The test now checks that too.

**Left.** Version 4 is read with today's widths. A change that adds a state to a form must keep them for that version, and the folder of
baf7057 fails if it does not. There is no way back to 0.1.0 once a node has run a later release.
