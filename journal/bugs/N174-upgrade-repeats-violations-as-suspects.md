# N174: the upgrade from 0.1.0 reports the last violations again as suspects

State: fixed

**Found by** a model that tested the fix of [N24](N24-upgrade-changes-a-meaning.md) on real nodes. It is a regression of that fix.

**How it showed.** Under `followed by ... never both`, each violation that 0.1.0 had reported since its last checkpoint got a suspect too, whose reason starts with `upgrade:`. The violations stay, so no alert is lost or false.

**Cause.** The new release replays from that checkpoint, and `Caveats` makes suspects of those steps. They have other IDs than the stored violations.

**Fix.** When the verdict log reads stored batches back into its index, each violation also takes the ID of its suspect. A replay always meets 0.1.0's verdicts that way, since the upgrade restarts the log's primary. It also covers a step
that 0.1.0 reported and that is now a race's suspect. The claims of [V23](V23-violation-or-suspect-by-chance.md) did not serve: the first verdict makes them, and 0.1.0 made none.

**Test.** `VerdictAppenderTest.aViolationOfAnEarlierReleaseIsNotFollowedByItsSuspect`, which failed before. The script passes on real nodes.

**Cost.** After a failover, each violation that is read back costs a hash and a second entry of the index. No format changed.

**Left.** Nothing.
