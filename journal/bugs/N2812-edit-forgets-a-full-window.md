# N2812: an edit forgot a full window, so a burst across it had no verdict

State: partly fixed

It covers N2603 too.

**Found by** a model that tested release 0.2.0, with `finds/verdicts/edit_forgets_a_full_window.py` and `finds/record/burst_across_window_edit_has_no_verdict.py`.

**How it showed.** The limit was 5 in an hour. A card paid 4 times, the window became 2 h, and it paid 4 times more. That breaks both texts, and got no verdict.

**Cause.** The old text follows only keys that have an instance, and a window is none.

**Fix.** It also follows each key whose window held an event at the edit, for as long as either text remembers. A step that its windows fail, or take to another state, is an `edit:` suspect (`LingeringWindows`). It waits for [level 2](../doubt-and-levels.md).

**Test.** `IndirectDoubtTest.aBurstAcrossAnEditIsASuspect`. **Cost.** Such an old text runs for longer, and so counts longer against the limit on old texts.

**Left.** Variables are taken at their initial values. So a window that is compared with one that is set after the edit, or is copied into one, can still break both texts with no verdict. `andWhereItIsComparedWithAVariableThatIsSetAfterTheEdit` is expected to fail.

**Options for that, all on paper.** Taking variables as unknown makes each step of each such key a suspect. A private instance in the windows would repeat the timers and the handover. The best is to let the old text start real instances until its windows have run out, whose failures `Caveats` makes suspects. That would replace `LingeringWindows`, but `Step`, `ScenarioSteps` and `Presumption` must agree on which keys get one.
