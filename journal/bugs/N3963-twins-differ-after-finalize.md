# N3963: twins differ after all nodes are killed inside `upgrade finalize`

State: open

**Found by** a tester, which is a model. This is its account. Nodes logged that a copy and its twin differ, from 3 and
9 s after the kill. The checker found no wrong verdict. It showed in two of three runs of an edited
`finds/clocks/examples_under_faults.py`, with bounds of 5 ms, drops, late events, dismissals, and rules that go and
return. It did not show in one run with those faults and no upgrade, or in one with only drops and the upgrade.

**Cause.** Not known. It may be that of the first row of N3690. No fix has been tried.

**Test.** None shows it. `finds/versions/twins_differ_after_finalize.py` is a short form of those runs. It and its control
were stopped after 270 s on crowded cores, before any twins had differed. So it is not in `scripts.txt` or `open.txt`.
