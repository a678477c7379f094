# N2812: an edit forgot a full window, so a burst across it had no verdict

State: fixed

It covers N2603 too.

**Found by** a model that tested release 0.2.0, with `finds/verdicts/edit_forgets_a_full_window.py` and `finds/record/burst_across_window_edit_has_no_verdict.py`.

**How it showed.** The limit was 5 in an hour. A card paid 4 times, the window became 2 h, and it paid 4 times more. That breaks both texts, and got no verdict.

**Cause.** The old text follows only keys that have an instance, and a window is none.

**Fix.** It also follows each key whose window held an event at the edit, for as long as either text remembers. A step that its windows fail is an `edit:` suspect (`LingeringWindows`). It waits for [level 2](../doubt-and-levels.md).

**Test.** `IndirectDoubtTest.aBurstAcrossAnEditIsASuspect`. **Cost.** Such an old text runs for longer, and so counts longer against the limit on old texts.

## Windows that bear on instances

Such a key has no instance of the old text, so its variables were taken at their initial values. A window that was compared with a variable, copied into one, or that kept an instance from ending could still break both texts with no verdict.

**Fix.** `apply` refuses to change such a text without `--fresh`, as it does for [others that cannot linger](W25-edits-that-need-fresh.md), and names the other way: to remove the rule and add it again (`LostKeys`).
That replaced the suspect for a window that only took a key to another state, which was given to steps that broke nothing.

| Option | Why it lost |
|---|---|
| Taking variables as unknown | Each step of each such key would be a suspect |
| A private instance in the windows | It would repeat the timers and the handover |
| Real instances of the old text, until its windows run out | Rows, gaps and races each decide by the time alone who gets an instance, and all three would have to ask the windows |

**Tests.** `EditsKeepTheirPromiseTest.aKeyWithEventsInAWindowIsToldOfUnlessTheEditIsRefused` runs each text alone over random traces. The three texts that are accepted miss no step that breaks both, and each of the four that are refused misses some.
`EditsThatNeedFreshTest.soIsOneOfAWindowThatIsComparedWithAVariable` has the refusal. Both scripts and their controls pass.

**Cost.** Nothing counts the keys in windows, so the edit is refused even if they are empty.
