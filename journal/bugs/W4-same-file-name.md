# W4: one team's `main.rules` erased another's rules and instances

State: fixed

**Found by** a model that used the product with its defaults, as two teams would.

**How it showed.** A second `main.rules`, from another folder and with other rules, was applied with exit status 0. The first team's rule was listed as `removed`, and its live hold never got its violation.

**Cause.** A file is known by its base name, so that it can be applied from any checkout. Nothing told an edit from a collision.

**Fix.** `RuleFileMerge.displacedRules` finds the rules that would go because a given file takes their file's name and shares no rule with it. If there are any, and the request does not prune, `InstanceCheck` asks the shards
for their instances. `rules apply`, its dry run and `PUT /v1/rules` all pass there. Rules that move to another file of the same request lose nothing, and do not count.

| Not used | Why |
|---|---|
| The counts that `status` has at that moment | A shard judges about 0.7 s behind, so an instance whose event was just acknowledged would be missed. An answer counts only once its copy has judged up to the time of the question |
| Refusing whether or not there are instances | Trying out one file after another under one name is harmless, and common |
| Going ahead if a shard cannot tell | That is the loss again, whenever a source is overdue |

**Test.** `SameFileNameTest`. Its two refusals fail without the fix, and the first shows that the hold's violation still comes.

**Since then.** An instance that started between the question and the change was forgotten. So the file is now refused whether or not there are instances ([N2710](N2710-unsafe-edit-slips-past.md)).
