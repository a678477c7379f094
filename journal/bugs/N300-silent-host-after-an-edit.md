# N300: after an edit to `beat every T`, a host that had just fallen silent got no verdict

State: fixed

**Found by** a model that tested the fix of [N286](N286-a-loosened-rule-goes-on-suspecting.md) on real nodes. That fix had brought it back. Release baf7057 has it too.

**How it showed.** A rule of three missed rounds became `beat every 5s`. Twenty hosts beat just before the edit and never again. They broke both texts, and none had a verdict.

**Cause.** The new text counted as caught up after 5 s, and the old instance was ended at its next timer. That was true of its state, but it had never seen the key, and so never reported its timeout.

**Fix.** A text with a failing timer does not catch up by time alone. A beat still hands the key over.

**Test.** `RuleEditsTest.aHostThatFellSilentJustBeforeAnEditToAHeartbeatIsToldOf`. There was no time to run it without the fix, or to run the script again.

**Left.** Nothing.
