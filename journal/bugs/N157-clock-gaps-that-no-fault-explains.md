# N157: `clock` gaps that the simulator's oracle cannot explain

State: open

**Found by** the simulator, in four of 3,800 new seeds. It has not been tried on real processes.

**How it showed.** A node said that it had to guess the time, which is a gap for rules with timers. No verdict was false. Three of those histories end with a node's suspension, one of them just after a jump of its clock. The fourth ends with pauses.

**Cause.** Not traced. The fixes of [V12](V12-lost-suspension.md) and [N1](N1-leaders-clock-jumps-ahead.md) log such a gap when other nodes show that the leader's clocks moved, so they are the likely source. Either the doubt is needless, or the oracle must allow it.

**Test.** Seeds 82002127, 82000123 and 82000781 in `seeds.csv`.
