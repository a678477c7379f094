# N2812: an edit forgot a full window, so a burst across it had no verdict

State: partly fixed

**Found by** a model that tested release 0.2.0, with `finds/verdicts/edit_forgets_a_full_window.py` and `finds/record/burst_across_window_edit_has_no_verdict.py`.

**How it showed.** The limit was 5 in an hour. A card paid 4 times, the window became 2 h, and it paid 4 times more. That breaks both texts, and got no verdict.

**Cause.** The old text follows only keys that have an instance, and a window is none.

**Fix.** It also follows each key whose window held an event at the edit, for as long as either text remembers. A step that its windows fail is an `edit:` suspect (`LingeringWindows`). It waits for [level 2](../doubt-and-levels.md).

**Test.** `IndirectDoubtTest.aBurstAcrossAnEditIsASuspect`. **Cost.** Such an old text runs for longer, and so counts longer against the limit on old texts.

**Left.** A window that only starts the instance that later fails. `alsoWhereTheWindowOnlyStartsTheInstanceThatFails` is expected to fail.
