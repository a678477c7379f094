# Promises checked from 725afd6a on

This goes on from [the earlier record](promises-checked.md), which also lists the promises that were never checked. The newest runs come first. Each part is the account
of a tester, which is a model. Their notes are summed up in the bugs that they found.

## Across the list, at 83d57ff5 and 44a9cc1f (`finds/promises`)

A is 83d57ff5, and B is 44a9cc1f. Most promises have several clauses, and most probes try one or two of them, once. No promise of speed was judged, since the cores were crowded.

| Broken | How | Commit |
|---|---|---|
| P36 | N4124 | B |
| P533, P244, P535, P261 | N4120 to N4123 | Both |
| P11, P12, P32, P33, P39, P40, P41, P57, P61, P233, P238, P267 | N4125: on starved cores, and not traced | Both |
| P496 | By design: with no controller, `vouch` now needs the nodes' credentials. With an admin's, it says so after 33 s. The scenario `alone` timed out on that, and passed once it gave the nodes'. That change has had no review | A |
| P223 | As known (W3): beside a runaway rule, another's alerts were exact, but up to 5.6 s late | A |

| Held, in whole or in part | How | Commit |
|---|---|---|
| P3, P6, P7, P8, P11, P12, P13, P14, P15, P17, P94, P95, P101, P163, P165, P167, P168, P174, P176, P178, P179, P180, P233 | `language.py`: 15 or 17 kinds of rule against models of their own. Four runs of `check`, and two of a cluster and its backtest under kills, a pause, an outage and a join | Both |
| P11, P12, P28, P36, P40, P45, P76, P103, P106, P389 | `stalls.py`: the same models, with slow, silent, late, new and retired sources, drops, dismissals, edits and faults. Eleven seeds | Both |
| P7, P64, P89, P90, P206, P273 | `large_state.py`: 1.2M events, a parent of 360,000, and instances on disk, under kills and outages. Two runs were exact. The first exited with 1, since the script restarted a node that had not finished joining without `--join` | A |
| P7, P17 | `hot_key.py`: 1.8M events with drops, tags and two kills, equal to `check`. The hot key was not seen to be split | B |
| P2, P16, P24, P25, P34, P62, P70, P73, P99, P100, P102, P109, P126, P149, P150, P188, P189, P191, P197, P200, P249, P302, P303, P304, P368, P369, P370, P371, P372, P373, P374, P375, P378, P379, P380, P382, P383, P390, P391, P393, P394, P398, P517, P530, P531, P534 | `posts.py`. P368 was run again on B, after the script's own query had been refused | A |
| P43, P54, P55, P83, P85, P108, P111, P122, P123, P124, P151, P152, P155, P183, P184, P186, P208, P211, P217, P220, P239, P252, P472, P473, P476, P478, P479, P481, P482, P483, P484, P489, P490, P497, P498, P500, P502, P503, P504, P505, P506, P507, P508, P510, P511, P512, P513, P514, P518, P519, P528, P529 | `access.py`. Parts were run again after three mistakes of the script's: a wrong status, a documented `delayed` gap, and no first scrape | A; notifications and metrics on B |
| P86, P96, P97, P114, P115, P116, P118, P119, P164, P169, P172, P175, P177, P181, P182, P240, P241, P243, P245, P246, P250, P251 | `files.py` | A |
| P1, P59, P81, P128, P129, P130, P132, P133, P135, P137, P156, P255, P256, P258, P259, P260, P458 | `members.py`: a running total through replacements, drains, a vouch and a new key | A |
| P68, P69, P98, P142, P145, P300, P309, P310, P316, P318, P319, P320, P325, P329, P330, P331, P333, P334, P335, P337, P339, P340, P342, P348, P349 | `clients.py`: Java, Python and Node | A |
| P84, P117, P136, P499, P536, P537, P538, P540 | `local.py`: `up`, another user, and a client written from the protocol's page | A |
| P107, P125, P201, P205, P224, P226, P232, P234, P235, P236, P237, P515, P532 | `storms.py`. P201 was run twice more on B, since the script at first made no shared gap, and then looked in the wrong list | A |
| P80, P147, P399, P401, P405, P409, P412, P413, P414, P415, P416, P417, P418, P419, P422, P425, P436, P437, P438, P439, P441, P442, P443, P444, P445, P446, P448, P450, P453 | `feeds.py`: one broker, a stand-in registry, and OTLP as JSON | Both |
| P131, P281, P282 | `two_sides.py`: an override behind a partition | A |
| P466, P467, P468, P469, P470 | `reaper.py`: a real API server | A |
| P3, P6, P9, P11, P12, P22, P48, P52, P57 | `full-disks`, `bad-syncs` and `nodes-suspended`, with the checker that is not in this repository | B |
| P143, P144, P210, P212, P218, P228, P355, P395, P421, P440, P447, P516 | Twelve scripts of fixed bugs, in `finds/durability`, `emitters`, `http`, `kafka` and `teams`. A thirteenth, for P384, could not run: nodes timed out | B |

## Rule changes, at 83d57ff5 and b52b9d4a

| Promises | Result | How |
|---|---|---|
| P11, P46, P172, P209 | broken | N4100, N4102. They held for random edits of rule texts |
| P12, P32 | broken | N4101. They held for random rules with drops |
| P42, P212, P479 | broken | N4103, N4104 |
| P18, P223 | broken | N4105 |
| P221, P222, P523 | broken in what is shown | N4106, N4107. No false violation followed a resumption |
| P7, P13, P15, P23, P44, P45, P163, P165, P168, P170, P173, P178, P179, P185, P192, P208 | held | steps_of_random_rules.py, with the exceptions in its notes |
| P47, P171 | held | Edits of `if`, `from`, types and look-ups with live instances |
| P52, P186, P475, P488, P505 | held | Failing webhooks through kills, a pause and a cut |
| P219, P487 | held, but for one untraced verdict | The same run |

## [Upgrades](upgrade-checked.md), at 83d57ff5 and a later merge

| Promises | Result | How |
|---|---|---|
| P283 | Broken as to "behave alike". Held as to loss | N4140, N4141; all upgrade runs |
| P62 | Broken | N4141 |
| P3, P6, P7, P8, P11, P12, P13 | Held | Models of totals, windows, ticks and a parent's children |
| P17, P33 | Held | Equal to `check` across a kill inside `finalize`; no gap in the feeds' run |
| P57, P58, P61, P63, P64 | Held | Outages, growth, drains, splits, merges, 512m nodes, full disks |
| P275 | Held in part | A backup of 0.2.0: rule, team, mute, destination |
| P284, P285 | Held | Refusals, exit status 2 and no join; kills and cuts inside `finalize` |
| P18 | Not judged | The cores were crowded |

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
