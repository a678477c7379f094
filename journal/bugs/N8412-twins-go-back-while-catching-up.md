# N8412: under strain and faults, copies stand still or go back while they catch up

State: fixed

**Found by** [strained seeds](../strained-seeds.md) 16500000004, 16500000007 and 16500000016, which are 3 of 20 at `dc865651`. It has not been seen on real processes.

**How it showed.** Three minutes after the sources had closed, neither copy had judged all input. That breaks `BEING_BEHIND_COSTS_ONLY_TIME`.
In the first seed, one copy had a rule at 117 s for four minutes. Its twin got further, and went back to that copy's state four times.

**Cause.** There were two. Printing each copy's standing, cuts and frontiers once a second showed both.

- **A rule that trailed was starved of its input on disk.** A pass with races ended by unloading every page before its own end, and the rules that lead go first in a turn.
  So a trailing rule asked for its pages, the disk answered between two turns, and the leaders dropped them before it ran. It moved only in a turn in which no leader did. Release 0.4.0 has the same line.
- **The twin took the state of the copy that scouts.** That copy stands where its scout is, at the present, and leaves the backlog to its twin. After a stall of over 45 s the twin therefore seemed far behind.
  Since `ac3da0c3c` a late copy gives its state to a twin that it has left behind, and it judged that by its standing too. The twin lost its work every 45 s. It needs no strain, and no release has it.

**Fix.** A pass unloads only from where it began to read. A late copy gives its state only if its least cut is 45 s past the twin's standing, so such a transfer raises the twin's least cut.
Neither can change a verdict: a pass still waits for all its pages, and both states are a function of the same logs.

**Tests.** `TrailingRuleTest` and `SlowSourceTest.theTwinThatWorksOffALongStallDoesNotGoBackToTheStateOfTheOneThatScouts` failed without the fixes.
The three seeds pass with both. With the second alone, 16500000004 and 16500000016 still failed. They take over a minute each, and are not in `seeds.csv`.

**Wrong guesses.** That doubt filled the memory. That it was all a livelock of copying: in 16500000007 no copy took a state.

**An option that lost.** The twin could refuse a state that is behind its own in any rule. But on a full node it gives up its own at the first page, which need not hold the cuts.

**Cost.** The twin of a scout still asks, and pauses for 3 s in every 45 while it is refused. While a source holds a rule back in both copies, a late leader gives no state.
Where a rule passes from races to exact times or a crowd, the pages that it looked back at stay loaded until the slowest rule has passed them. That memory was not measured.

**Left.** By reading, a copy that counts as level with all others gives its state by its standing, which leaves out a rule that waits for a source. A twin could go back in that rule. It has not been seen.
