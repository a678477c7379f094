# N8561: a rule is given up at an edit, if a literal in its origin's `if` was respelled before

State: open

**Found by** a model that read the fix of [N6956](N6956-twins-differ-during-the-upgrade.md), and then saw it once on three nodes. Its control was not run.

**How it shows.** An edit writes `1000000000` as `1s` in the `if` of an event that is looked up. A later edit changes the rule. `RuleLookups.handOverBy` then throws, the shard gives the rule up, and a true violation was missing.

**Cause.** The two spellings are one version, but are unequal as expressions. `Linker` decides on inheritance by the text that was applied last, `apply` by the last adjustment, and the hand-over by the first text.

**Fix, not yet applied.** [This patch](N8561-one-text-decides-inheritance.patch) has all three go by the last adjustment. It has been neither compiled nor run, and the bug has no test yet.
Changing only the hand-over would leave a respelling that adjusts nothing, by reading. With the patch, an edit after such a respelling is refused needlessly.
