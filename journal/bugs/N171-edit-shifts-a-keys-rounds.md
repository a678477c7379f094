# N171: after an edit a key's rounds are out of step, and what breaks both texts gets no verdict

State: open

**Found by** a model that tested the fix of [V37](V37-handing-keys-to-a-new-text.md) with a fuzzer and on real nodes. Release baf7057 has it too.

**How it showed.** A budget of 100 holds for 12 s from the first spend, and the edit changes only another state's timer. A card spends 10 at 0 s, before the edit, then 10 at 8 s, 60 at 15 s and 60 at 23 s.
Both texts fail at 23 s. The cluster gives only the rule's `past` gap, with no binding. Toggles show the same, where the event that ends the old instance starts a new one.

**Cause.** The old instance runs to its end at 12 s. But the new text took the spend at 8 s for a first one, so its window is from 8 to 20 s, and a busy key stays out of step. `Handover` looks only at
lines that start a round, and passes over `-> done`.

**What was weighed.** Neither was built, since each changes every edit, and no tester was left to try it.

| Way | What it needs |
|---|---|
| The new text starts no instance while an old one is live | The two versions have cuts of their own, and one would have to read the other's rows. The new limit would also reach a live key later |
| The old text lingers past `-> done` | It would have to start fresh instances, and a busy key would keep it running for ever |

**Tests.** `RuleEditsTest.aTotalsWindowsStayInStepAcrossAnEdit` and `EditsKeepTheirPromiseTest.aKeyIsStillToldOfOnceItsOldInstanceHasEnded` are expected to fail. The first passes with the edit left out.

**Left.** All of it. An edit of only messages and of limits in `fail` lines keeps the instances, and is not affected.
