# N8412: under strain and faults, copies stand still or go back while they catch up

State: open

**Found by** [strained seeds](../strained-seeds.md) 16500000004, 16500000007 and 16500000016, which are 3 of 20 at `dc865651`. It has not been seen on real processes, and earlier builds were not compared.

**How it shows.** Three minutes after the sources have closed, neither copy has judged all input. That breaks `BEING_BEHIND_COSTS_ONLY_TIME`. Whether they would ever catch up is not known.

Each copy's position was printed while the check waited. In the first seed, one copy stood at 117 s for most of that time. Its twin reached 179 s, and fell back several times, three of them to 117 s.
In the others too a copy fell back by over 30 s, and a copy stood still for long.

**Cause.** Not traced. One guess is that doubt about the ballast's 10,500 instances fills the memory, as in [N7803](N7803-a-dismissal-waits-behind-the-backlog.md), and that the copy that is ahead takes its twin's state.

**Test.** `verification/simulator/run --seed 16500000004` at that commit. It takes over a minute, and is not in `seeds.csv`.
