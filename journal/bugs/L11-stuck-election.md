# L11: two live voters of three never elected a leader

State: fixed

**Found by** a model that ran 10,000 new simulator seeds, and then scripted the case.

**How it showed.** A leader was cut off with an entry that only it had, the others' term rose, and one of them died. After the cut healed there was no leader
for 300 s, and `override` was refused because a majority ran.

**Cause.** MicroRaft's trial vote. One voter had the longer log and the lower term, so each refused the other's trial, and a refused trial teaches no term.

**Fix.** A trial from a lower term is judged by its log alone, as the finder proposed. A trial binds nobody, and the real vote then carries the term.

**Test.** `StuckElectionTest`.

**Cost.** None.
