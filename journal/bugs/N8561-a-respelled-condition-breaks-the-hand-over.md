# N8561: a rule is given up at an edit, if a literal in its origin's `if` was respelled before

State: fixed

**Found by** a model that read the fix of [N6956](N6956-twins-differ-during-the-upgrade.md), and then saw it once on three nodes. Its control was not run.

**How it shows.** An edit writes `1000000000` as `1s` in the `if` of an event that is looked up. A later edit changes the rule. `RuleLookups.handOverBy` then throws, the shard gives the rule up, and a true violation was missing.

**Cause.** The two spellings are one version, but are unequal as expressions. `Linker` decides on inheritance by the text that was applied last, `apply` by the last adjustment, and the hand-over by the first text.

**Fix.** Conditions are compared by the hash that decides whether two texts are one version, so there is one definition of "the same". All three places also go by the same text, the last adjustment.

**What lost.** Changing only the hand-over leaves a respelling that adjusts nothing. Using one text, and still `equals`, ends the crash, but an edit after such a respelling then inherits nothing, and is refused with no need.

**Test.** `EditedLookupsTest.andAfterANumberInTheOriginsConditionWasRespelled`. Without the fix two of its cases threw, and the other two had no verdict.

The tester's case was run again on three nodes. Nothing throws, and the failure whose match is from before the edit is a suspect, since the new text has a past. Its script demands a violation there, so it still fails, and so does its control.
