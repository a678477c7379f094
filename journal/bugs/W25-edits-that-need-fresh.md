# W25: after an edit of a rule with parents, a key broke both texts with no verdict

State: fixed

This is what [N171](N171-edit-shifts-a-keys-rounds.md) left. An old instance that ends in a state that a child can be in cannot rest, so the old text loses the key while the new one may be out of step.

**Fix.** Such an edit is refused, unless it is `--fresh`. The message also offers removing the rule and adding it again, which keeps the past a gap. `LostKeys` finds these edits from the two texts.
It lets pass a child with a `new key`, which cannot come back, and an event that ends the child in every state of the new text. Machines that are too large to compare or to copy are refused too.

No way was found to make it a suspect:

| Not used | Why |
|---|---|
| A condition that tells a parent from a child | Rows, groups, the scout, races and gaps would each have to evaluate it. And it mends only parents: a resting child still hides its parent |
| The old text goes on starting instances, as suspects | It never retires, every alert comes twice, and a raised limit never takes effect |
| A suspect whenever an ended key comes back | Most such keys break neither text |

**Measured.** Of 95,521 edits of random rules, 158 had a step that broke both texts with no verdict. `LostKeys` names 157 of those, and 12,914 in all, so it is coarse. The other was [N640](N640-repeating-timer-after-an-edit.md).
Random rules have parents in a third of cases. Of the example rules one has, and its edits pass.

**Tests.** `EditsKeepTheirPromiseTest` excused every rule with parents, and now excuses only the edits that are refused. `EditsThatNeedFreshTest` has the refusal, after which the old text's violation still comes.

**Cost.** Some harmless edits need `--fresh`, and so do some that look harmless. One is V37's: a freeze of 7 days becomes 14, in a state that a card comes back to when its exemption is revoked. A second freeze can put the new text out
of step there. A condition that tells a parent from a child would let such edits pass wherever every child starts from a parent, and is the next thing to try. At first the edit was refused only while there were live instances, which missed one that started meanwhile ([N2710](N2710-unsafe-edit-slips-past.md)).
