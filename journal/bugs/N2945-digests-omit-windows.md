# N2945: twins do not compare their windows, look-ups or races

State: fixed

**Found by** a model that read the code. No wrong verdict is known to come of it.

**Cause.** `RowEngine.digest` covers rows, rings and gaps. And one abandoned rule makes `TwinDigests` skip the whole shard, since its message has one sum for all rules.

**Fix.** Each engine hashes what its steps read from windows and look-ups, and the IDs of its violations, which is all that races decide (`StepDigests`). At each stop twins compare that for the last 5 s, added to the rules' state, in a new message (`PeriodDigests`).
So a difference shows when it first has an effect, and not while it lies unread. A rule that may rightly differ is left out, as is one whose period this engine has not seen whole. The message has a hash of which rules are in it, and only equal ones are compared.
It waits for [level 2](../doubt-and-levels.md).

| Option | Why it lost |
|---|---|
| The maps' own digests | A window's stored head has spare bytes, and a time of review that depends on when it was last saved. What races keep depends on the stretches. Equal twins would differ |
| A canonical form of each | Races have none short of a replay. And each stop would read every key |
| A list of each rule's digest | 120 KB every 5 s for each copy, with 10,000 rules. A twin that alone has given up a rule takes the other's state anyway |
| Widening the old message | Its silence is what tells a twin that the other has given up a rule too |

**Tests.** `IndirectDoubtTest.twinsWhoseWindowsOrMatchesDifferHaveDifferentDigests` and `soHaveThoseOfWhichOneRemembersARace`, and `ThrowingRuleTest.twinsThatHaveGivenUpARuleStillCompareTheOthers`. The first replaces a test that demanded a difference before any step read the window.
Every seed of the simulator demands that no twins differ.

**Cost.** One hash for each step of such a rule, and one more message every 5 s. That message gave every saved seed another history. Three of 479 then met needless doubt, and are now expected to:
[V23](V23-violation-or-suspect-by-chance.md), [N1323](N1323-guess-without-a-loss-of-power.md) and [N3940](N3940-window-sum-overflows-in-one-order.md).
