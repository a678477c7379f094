# Promises checked at 725afd6a and de8db0ce

This goes on from [the earlier record](promises-checked.md). Each part is the account of a tester, which is a model. Their notes are summed up in the bugs that they found.

## The core, at 725afd6a (`finds/dismissals`)

"Held" means that no record broke it, mostly in one run, on heavily shared cores.

| Promises | How | Result |
|---|---|---|
| P204, P194, P11 | `dismissed_overflow_gives_false_violations.py` | **Broken**, with the caveats in its notes |
| P40, P197, P11 | `joined_gaps_stop_a_withdrawal.py` | **Broken** |
| P11, P28, P166 | `dismissing_a_race_forgets_a_drop.py` | **Broken** |
| P57, P61, P269 | `new-turnover`, `old-and-empty-disks` | **Broken** on starved cores: not caught up in 90 s, like H10 |
| P24, P32, P33 | `new-turnover` | **Broken once**, and not traced: 4 needless suspects, and `silent` gaps under overload |
| P40 (no other is withdrawn), P170 | `gap_probes.py` | Broken as known for look-ups (N1523). For other rules **broken in 1 of 2**, and not traced |
| P3, P6-P9, P11-P13, P48-P50, P52, P60 | `during-rule-change`, `old-and-empty-disks`, `new-merges` | Held |
| P42, P70-P72 | `during-rule-change`, `old-and-empty-disks` | Held |
| P4 (old and empty disks) | `old-and-empty-disks` | Held |
| P45-P47, P163, P164, P168, P221, P222 | `new-merges`, in which no merge is known to have happened | Held |
| P63 | Overload in `new-turnover`, and a run of `random_rules.py` | Held: backpressure and 429 |
| P23, P95, P170, P173, P178-P180, P189, P192, P195, P209, P222 | `random_rules.py`, with no fault of a node | Held, as to false violations only |
| P12, P29, P196 | The same, with exact times | Held, weakly: some verdict named each true failure's group of keys |
| P36, P197 (changed or removed rules), P198 | `gap_probes.py` | Held for rules without look-ups |
| P31 (its size), P38 | The finds' scripts | Held |
| P18, P87, P167 (merges) | | Not judged |

## Clients and connectors, at 725afd6a (`finds/connectors`)

The numbers of finds are those of its notes.

| Promises | Result | How |
|---|---|---|
| P11 | Broken | Finds 1 to 6 |
| P17, P428, P432 | Broken | 1 |
| P20 | Broken | 2, 3, 5 |
| P407 | Broken | 2, 7 |
| P449 | Broken | 3 |
| P3, P448, P451, P452 | Broken | 4 |
| P344, P347 | Broken | 5 |
| P78 | Broken | 6 |
| P12, P32 | Broken | 7, 8 |
| P492 | Broken | 8 |
| P83, P436 | Broken | 9. With the admin's token, P436 held under kills and pauses |
| P18 | Broken | 10 |
| P98, P116 | Broken | 11 |
| P6, P8, P13 | Held | Ticks in both loads, and IDs in the clients' |
| P9, P52, P77, P343, P353, P354, P362 | Held | Three runs of `clients_under_faults.py`, which kills no application |
| P79, P402, P403, P418, P420 | Held | `feeds_under_faults.py`, with no transactions |
| P494 | Held for emitters and the agent | Both loads. `kafka` exited once, which is a lead |

## Upgrades and restores, at 725afd6a (`finds/versions`)

Each only as far as its notes says.

| Promise | Result | How |
|---|---|---|
| P283, P56 | Broken | Find 1. The way up held where no old node restarted under a new leader |
| P275, P276, P11 | Broken | Find 2. Rules and a destination were restored, and running emitters had no false violation |
| P3, P6, P12, P13, P17, P33 | Held | Equal to `check` across an upgrade and a kill inside `finalize` |
| P284 | Held in part | The level rose after kills inside the change. Its refusals were not tried. See candidate 3 |
| P285 | Held in part | All old nodes exit with 2, and leave their folders usable. Joining was not tried |
| P274 | Held in part | `backup` under load. The file's mode was not checked |
| P277, P279 | Held | Folders of 0.2.0 put back under 0.3.0: gaps, and `destinations list` tells of the loss |
| P280 | Held | Two of three disks destroyed: gaps, and no false violation |
| P521, P525 | Held | Chromium on a secured cluster, also with two nodes down. Its requests were not recorded |

## Fixes of bridges, posts and spools, at de8db0ce

| Promise | Result | How |
|---|---|---|
| P32, P66, P491 (other teams' rules stay exact) | Broken | Find 1 |
| P67 | Broken for an unreaped worker without an agent. Held for reaped ones, and for a Java bridge | Find 2; numbered events |
| P3, P6, P8, P11, P33 | Held | Numbered events of a bridge of any type under kills and pauses, and of copies after a pause of all nodes |
