# N3974: A second numbered receiver answers 200 and discards its types

State: open

**Found by** a tester, which is a model, with `finds/connectors/second_receiver_discards_its_types.py`. Its control passed.
**Loss with no gap, and no fault.** It takes one sender that exports to two receivers, whose tokens have
different `--types`. It failed in 2 of 2, each with all 10 captures lost.

**Cause,** from reading the code. A sender has one position for all receivers. The first ignores a type that its token lacks, and moves the position. The second sees a repeat.

**Proposed fix, not tried.** Keep a position for each set of types, or make a gap when a receiver finds one that was moved under other types.

**Test.** The script, which `finds/open.txt` lists.
