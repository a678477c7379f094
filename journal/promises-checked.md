# Promises that testers have checked

Testers, which are models that wrote none of the code, ran real nodes under faults and checked what clients sent and got back. Each result is for the commit named, and
says nothing of later ones. "Held" means that no record broke the promise, mostly in one run. Numbers with P are [promises](promise-numbers.md). Numbers with N are
[bugs](bugs/README.md), whose files say whether they have since been fixed. This page has the two oldest sets of runs, and [the next](promises-checked-later.md) the newer.

## Never checked

Of 530 promises, 389 have a result on one of the two pages, often for only some clauses. These 141 have none, though the project's own tests may cover them:

P5, P10, P19, P26, P37, P65, P75, P82, P87, P88, P91, P92, P93, P104, P105, P110, P112, P113, P138, P139, P141, P146, P148, P153, P154, P157, P158, P159, P160,
P161, P162, P187, P190, P193, P199, P202, P203, P213, P214, P225, P227, P229, P230, P242, P247, P248, P253, P254, P257, P263, P264, P265, P266, P268, P270,
P272, P286, P287, P288, P301, P305, P306, P307, P308, P311, P312, P313, P314, P315, P317, P321, P322, P323, P324, P326, P327, P328, P332, P336, P338, P341,
P345, P350, P352, P356, P357, P358, P359, P360, P361, P363, P364, P365, P366, P367, P376, P377, P381, P385, P386, P387, P388, P392, P396, P397, P406, P408,
P410, P411, P423, P426, P427, P430, P431, P433, P434, P435, P455, P456, P457, P461, P462, P463, P464, P465, P471, P474, P477, P480, P485, P486, P493, P501,
P509, P520, P522, P524, P526, P527, P539, P541.

They are mostly about speed and memory, installing, the console, the chart, and details of clients and Kafka.

## At f42c316b

### The core (`finds/clocks`)

| Promises | How | Result |
|---|---|---|
| P11, P20, P27 | N3501 | **Broken**. P27's warning came |
| P219, P487 | N3103 | **Broken** |
| P50 | N3105 | **Broken** |
| P101 | `examples_under_faults.py`, seed 7 | **Broken once**, and not repeated (N3690) |
| P267 | `long_absent_node_sets_the_time.py` | Not decided: busy cores |
| P3, P6, P12, P17, P33, P48, P57, P60, P70, P76, P167 (restarts) | Three runs that must equal `check` | Held |
| P4 (empty disks), P127, P132 (an empty folder), P133 (addresses), P262 | Swaps and wipes | Held |
| P11, P28, P40, P47, P106, P222 | Silence, drops, dismissal, retirement and changes of rules | Held, as to false violations only |
| P278, P280, P131 (accepted when needed) | One run each of `vouch --restored`, and of `override` with `give-up` | Held, as to false violations only |
| P25, P38 | One probe, with an event that has no fields | Held: 422 |
| P18, P87 | | Not judged: busy cores |

`examples_under_faults.py` compares the cluster with `check`, so it shares the product's engine. It has met no planted fault. One of its checks was changed after it
failed, and that change has had no review: under gaps, a violation may stand for one earlier true failure of its binding.

### Clients and connectors (`finds/relays`)

| Promises | How | Result |
|---|---|---|
| P11, P18, P77, P79, P102, P304, P346, P351, P400, P403, P404, P420, P424, P429 | N3301 to N3305, one run and one control each | **Broken** |
| P3, P6, P8, P13, P343, P344, P353, P354, P362 | Three runs of all four clients under faults, of about 160,000 events | Held. Each run failed for something else (N3690) |
| P9, P11, P20 | The same | Held, as to false violations only |
| P12, P52, P347 | The same | Not settled |

### The operator's tools (`finds/stores`, `finds/upgrade`)

| Promises | How | Result |
|---|---|---|
| P56, P58, P128, P454, P459, P460, P515 | The scripts of `finds/stores` | **Broken** |
| P233 | Backtests after a rolling upgrade | **Broken** (N3606) |
| P278 | A restore of folders | **Broken once** (N3690) |
| P3, P6, P11, P12, P13, P28, P33, P35, P36, P48, P51, P76, P81, P101, P219, P231, P277, P279, P283, P285, and the refusal in P284 | Three rolling upgrades, four restores of folders, pauses and drains | Held. No fault was shown to fall inside a `finalize` |

## At 6de7f98a

### The core (`finds/core`)

Each scenario ran once, over TLS, with a checker that is not in this repository. "Old" is six scenarios of outages, slowness and random faults. "New" is one of merges
under faults (`new-shrinking`) and one of overload.

| Promises | How | Result |
|---|---|---|
| P11, P15, P20, P267 | N3101 | **Broken** in one run, with no control. Old and New had no false violation |
| P233 | N3102 | **Broken** |
| P219, P487 | N3103; New | **Broken** in one run, with no control; and as known (N2722) |
| P215, P216, P528 | N3104 | **Broken** on a cut-off node |
| P50 | N3105 | **Broken** in one run, with no control. Held in Old and New |
| P33, P267 | `timers-over-outages`, `chaos-5` | **Broken**: needless `clock` gaps, like N1323 |
| P57, P61, P269 | `chaos-5`, `new-chaos-overload` | **Broken**: not caught up in 90 s, like H10 |
| P100, P185, P209 | New | Broken as known (N2812, N2817) |
| P231, P238 | `new-shrinking` | Broken as known (N2601) |
| P3, P6-P9, P12-P14, P42, P44, P48, P49, P51-P53, P60 | Old and New | Held, but P12 across an edit (P209) |
| P21, P56, P70-P72, P74, P76 | Old | Held |
| P4, P28, P30, P45-P47, P101, P120, P121, P126, P134, P140 (never back), P163, P164, P167 (merges too), P168, P177, P207, P221, P222, P256, P271 | New | Held |
| P255 (a failed link), P274 (a stale node) | One probe each | Held |
| P18, P87 | Delays were recorded on shared cores | Not judged |

### Clients and connectors (`finds/feeds`)

P11, P18, P20, P77, P346, P347, P354, P432 and P450 were **broken** by N3201 to N3205, in one run each and with no control.

### A rolling upgrade (`finds/upgrade`)

In one run, these held: P3, P6, P11, P12, P13, P28, P33, P35, P36, P48, P51, P70, P76, P81, P101, P109, P167, P219, P255, P283, P284, P285, P389, P475 and P495.
P231 and P233 were **broken** (N3606).
