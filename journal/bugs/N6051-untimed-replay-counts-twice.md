# N6051: records with no time count twice if they are replayed from beyond the window

State: open

**Found by** a tester, which is a model, on real processes, from what [N5151](N5151-repeat-beyond-the-window.md) had left. Its control, with a larger window, passed.

**How it showed.** 200 records with IDs and no times were written again 6 s after the last, with `--id-window 20` and `--max-delay 2s`. All 200 broke `at most once`, and there was no gap.

**Cause.** `PartitionIds` takes a repeat to come within `--max-delay` of its original. A replay after an outage seldom does.

**Test.** None in the suite.
