# N2709: a dry run of 28 KB ran nodes out of heap

State: fixed

**Found by** a tester, which is a model, with `finds/teams/dry_run_kills_nodes.py`.

**How it showed.** 400 rules of `at most 100 distinct` killed two nodes.

**Cause.** The limit of 8 million table cells did not depend on the heap. One such rule has 22,000 cells of about 130 bytes. Nodes also held a copy of every rule for each change whose files were whole.

**Fix.** Compiling stops at one cell for each 4 KiB of the smallest node's memory. A team may have half of what the others leave. Changes share their unchanged rules, and `RuleMemory` refuses a large edit when earlier texts leave no room.

**Test.** `TeamRulesTest.aTeamCannotTakeAllTheMemoryForRulesOrAllTheEventTypes`.

**Cost.** Large rule sets need more `--memory` than before. Stored ones load, and may be edited without growing.
