# N171: after an edit a key's rounds are out of step, and what breaks both texts gets no verdict

State: fixed

**Found by** a model that tested the fix of [V37](V37-handing-keys-to-a-new-text.md) with a fuzzer and on real nodes. Release baf7057 has it too.

**How it showed.** A budget of 100 holds for 12 s from the first spend, and the edit changes only another state's timer. A card spends 10 at 0 s, before the edit, then 10 at 8 s, 60 at 15 s and 60 at 23 s.
Both texts fail at 23 s. The cluster gives only the rule's `past` gap, with no binding. Toggles show the same, where the event that ends the old instance starts a new one.

**Cause.** The old instance runs to its end at 12 s. But the new text took the spend at 8 s for a first one, so its window is from 8 to 20 s, and a busy key stays out of step. `Handover` looks only at
lines that start a round, and passes over `-> done`.

**Fix.** The old text now lets go of a key only where `Lockstep` proves that the new text is in step, whatever it missed. That includes `-> done`. Otherwise the instance goes to states that the edit adds
(`Lingering`): a copy of each state, and one in which the key rests between instances. So the old text follows that key exactly, and its failures there are suspects. The rest ends when the key has been quiet for as long
as the new text can keep an instance, since both its true run and its actual one are then empty. The copies also replaced a search of the evidence, which forgot after two steps that an instance had lingered.

An earlier attempt held that hidden states would change the width of rows. They do not: a row has ten bits for its state, and a snapshot states its widths. Only arrays by state had to have room
(`RuleVersion.mostStates`), and what reasons from the written text maps a copy to its original (`writtenState`).

| Not used | Why |
|---|---|
| The new text starts no instance while an old one is live | One version would read the other's rows, at another cut. And it helps only if both texts have the same windows |
| The old text runs for every key until the new one has no doubt left | A rule with a cycle is never free of doubt, so every timeout would come twice for ever |
| The new text reports whatever a hidden past could make fail | Every event of a total would be a suspect |

**Tests.** `RuleEditsTest.aTotalsWindowsStayInStepAcrossAnEdit` and `aBusyKeysWindowsAreFollowedUntilItPauses`. `EditsKeepTheirPromiseTest` now demands a verdict at each step that breaks both texts, and none of the old
text at a step that keeps it. `EditsUnderGapsTest.instancesLingerAlikeUnderGapsHoweverTheyAreCut` found an index out of bounds in `Hindsight` in the first build. `RacesPropertyTest` has the same case for races. The script passes on real nodes.

**Cost.** A replaced text runs for longer: by the new text's longest quiet stay, and for ever for the keys that were live if that has no bound. A busy key of a rule with fixed windows keeps it running, as the
promise allows. Such a key may get a suspect of the old text beside a verdict of the new one. `--fresh` avoids both. Snapshots may name the added states.

**Later.** An instance that ends in a state that a child can be in cannot rest, nor can one of a text with over 511 states. Such an edit now needs `--fresh` ([W25](W25-edits-that-need-fresh.md)).
A failing timer that starts itself again was [N640](N640-repeating-timer-after-an-edit.md).
