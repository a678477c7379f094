# V42: after the upgrade from 0.1.0, a raised limit hid violations, twins differed, and the old `alerts` crashed

State: fixed

**Found by** a model that followed the runbooks on real processes.

**Twins.** What becomes of a checkpoint of 0.1.0 depends on its cut, and twins' cuts differ. Now only one twin upgrades its checkpoint, and the other takes its
state. The reproduction passes. `OldDataFoldersTest.twinsUpgradeOneOldCheckpointBetweenThem` tests only that it does so, since the stored folder did not
show the difference. The cost is that the second twin waits for the first, for up to two minutes. After that, or if the first twin's node is down, it upgrades its own.

**The old command.** A page of verdicts had changed under the same media type. It is now version 2, and a request for version 1 gets an error that says to upgrade the
command. `StoredVerdictsTest` covers it.

**The limit.** Release 0.1.0 stopped counting at the limit, so such a count is only a lower bound. A version that it began now has two more states (`FirstRelease`), and a restore of an older
snapshot moves those instances there. Under a raised limit each of their events is a suspect, until the count that is known is over the limit. From then on it is a violation.
`OldDataFoldersTest.raisingALimitOfTheFirstReleaseHidesNoViolation` covers it. Taking the count for infinite would have left only suspects for ever, and a gap would have doubted every key.

Release baf7057 counted on and left no sign. So in its snapshots of such a version, every instance that has reached the first limit is moved, unless it began after a later change of rules.
A run on real nodes through all three releases gave the right verdicts; no stored folder covers that path. The cost is needless suspects for those keys, if the limit is raised. `inspect` and evidence show the states `over` and `perhaps_over`. See also [N24](N24-upgrade-changes-a-meaning.md).

**If the second does not wait.** The first now asks it once for its state before it upgrades its own. And each state names the copy whose upgrade it stems from, in checkpoints and digests. If digests differ and so do those names, one twin takes
the other's state, and nothing is reported. Equal digests make the names equal, so a later difference is reported as before. Both upgrades are right, and the twins agree within a digest's period.
`ShardTest.ofTwinsThatEachUpgradedTheirOwnCheckpointOneTakesTheOthersState` gives a copy such a digest; no stored folder shows the difference itself. On real processes, the first script passes also when the first twins' node starts late.
The cost is a number in a checkpoint's header and in a digest.
