# N63: after an upgrade, twins differ about events that were dropped just before it

State: fixed

**Found by** a model that upgraded real nodes from baf7057 while a source dropped events.

**How it showed.** Both shards said "twins differ" for as long as those drops bore on their bindings. Of 165 failures, 15 were both a violation and a suspect. None was false.

**Cause.** By reading: twins checkpoint at different cuts. One restores a drop as baf7057 judged it, and the other judges it again with the fix of V25, which doubts less.
Any fix that changes what is kept about an event has this effect between the two cuts.

**Fix.** The fix of [V42](V42-upgrade-from-the-first-release.md) was only for 0.1.0. Now, for any older format of snapshot, one twin upgrades its checkpoint and the other takes its state.
Leaving old cases out of the digest would not do, since the other twin's are new.

**Test.** `OldDataFoldersTest.twinsUpgradeOneOldCheckpointBetweenThem` tests only that one twin takes the other's state. The reproduction on real processes passed, in one run.

**Cost.** At such an upgrade each shard's state is copied once, and the second twin waits for the first.

## If the second twin does not wait

If the first twin is not running within two minutes, or the map has it as down, the second upgrades its own checkpoint. If the first then cannot get that state, it upgrades its own too, and they differ until they have compared a digest.
Both states are right, so neither gives a wrong verdict. But one could publish a suspect of a step that the other had called a violation.

**Fix.** A copy whose state stems from an upgrade has each violation claim the IDs of its suspects, as the scout's do ([V23](V23-violation-or-suspect-by-chance.md)), until it has seen a digest of its twin that equals its own. The log takes a later suspect for a repeat.
In the other order the violation follows its suspect, as when a gap proves empty. Waiting without end for the first twin would have stopped alerts.

**Tests.** `ShardTest.untilUpgradedTwinsHaveAgreedAViolationTakesThePlaceOfItsSuspect` and `VerdictAppenderTest.norIsOneThatClaimsItsSuspectUnderAGap`. No test has two real old checkpoints that disagree.

**Cost.** 28 bytes for each violation from a copy's start to its first equal digest, about 5 s, in a cluster that was ever upgraded.

**Left.** A release that changes a judgement must also raise the snapshot's format to get this.
