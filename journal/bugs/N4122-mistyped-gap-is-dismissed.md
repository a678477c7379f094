# N4122: dismissing a mistyped gap exits with 0 while a rule waits for a stated delay

State: open

**Found by** a tester, which is a model, with `finds/promises/small_wrongs.py dismiss`. Its control passed.
**Plain use.** It showed in 3 of 3 runs. Once a sender has stated a delay of some seconds, `gaps dismiss` of an unknown ID says
"if there is one. Not every verdict could be searched", even if there is no verdict (P535). The gap that was meant stays.

**Cause,** from reading the code. `GapSearch.isCaughtUp` wants every rule within 3 s of the present, which such a rule never is.

**Proposed fix, not tried.** Allow for stated delays. An operator cannot have the ID of a gap that no source or stored verdict has named.

**Test.** The script, which `finds/open.txt` lists.
