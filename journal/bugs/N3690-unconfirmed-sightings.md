# N3690: sightings that were not repeated

State: partly fixed

**Found by** three testers, which are models, at commit f42c316b, on crowded cores. The first three were [traced later](#what-was-traced).
The rest are unconfirmed. Give one its own file once it repeats.

| Seen | How | Suspected cause |
|---|---|---|
| Both twins of a shard logged "differ" at all 11 digests, and `status` warned. The checker found no wrong verdict | Once, in `finds/clocks/examples_under_faults.py newcomer,dismiss,retire,again,kill 7 50 700`. The first bad digest came within about a second of removing 14 rules, 10 s before a kill. Four like runs did not show it. Nor did four later ones, two with that seed, in which each copy logged each rule's digests: about 13,000 were compared | A replay that already knows of later changes of rules |
| 4 standing violations had not reached the webhook when the run ended. Totals were exact | Once, with all four clients on a secured cluster, under kills of nodes and agents and of all at once | They may have been late, past a notification's first 100, or lost. The checker did not add up each notification's `count` |
| 6 missed deadlines had no verdict of their own | Once, in the same load with a suspended host | The one that was examined lay between two sources of that host, so perhaps within their bounds. The other five were not examined |
| 89 events of a source were refused as late after a restore of folders | Once | Joining nodes made a lane with a lost lane's number, and the source landed there |
| Python without an agent made an `overflow` gap, and a `clock` gap from 1970 to 1970, after a restore. Nothing was withdrawn | Twice, and once at c0e276ff | The second is very likely [N7403](N7403-relayed-loss-makes-a-gap-in-1970.md) |
| After `give-up`, an ordinary rule was suspended as a runaway, and lanes were still "looking for two nodes" 150 s later | Once, at 3,000 events a second on starved cores | Not known |
| After two of four nodes were lost, `node drain` waited for over 100 s | Once, in `examples_under_faults.py` | Not known |

The checker of the second and third rows is not in `finds`. It was loosened after its last run, and that version was
never run.

A tester of gaps and dismissals saw these, and confirmed none:

| Seen | How often | Guess |
|---|---|---|
| Every rule lost the true violation of an unrelated key | In one of two runs of `finds/dismissals/gap_probes.py`, on busy cores | A newcomer got 429s, and then counted as silent from its late event's time |
| `promise-check` had 923 needless `unsure` verdicts in `new-merges`, and more in `new-shrinking` | Once each | The checker allows a look-up's verdict only if it lists no gap, and these now list `unsure` |
| 4 needless suspects and 48 `silent` verdicts in `new-turnover`, which ended 260 s behind | Once, on starved cores | Not traced |
| `old-and-empty-disks` was 109 s behind, 90 s after its faults. `new-shrinking` did not end in six minutes | Once each | Shared cores |
| A look-up gives `unsure` for drops, though the manual says that no event is missing | Not counted | See N3993 |
| `AvertingSearch` takes a `delayed` or `clock` gap that is told late for added events, not moved ones, and takes a timer's full length though it may be shorter | From reading | No effect was shown |

Two checks in `finds/dismissals` were loosened after they failed, and neither change has been reviewed. `random_rules.py` no longer
wants a verdict for each true failure under `mixed` or `bad` error bounds. `gap_probes.py` lets rules with look-ups lose true
violations (N1523), and was not run again.

The first row is not explained by [N3963](N3963-twins-differ-after-finalize.md), which needs a twin of 0.2.0.

## What was traced

The runs' data is gone, so each result fits its sighting and does not prove it. The last two come from two runs of
`finds/connectors/clients_under_faults.py`, seed 1, changed to add up each notification's `count` and to list every missed deadline.

| Sighting | Result |
|---|---|
| Twins differed | Reproduced in the simulator, and fixed: [N5252](N5252-removed-rule-keeps-its-held-violations.md) |
| Violations that had not reached the webhook | Under kills of nodes, agents and all at once, 163 of 389 violations were never spelt out. One group had a `count` of 263, and a notification lists 100 of a rule, which accounts for exactly those. The counts came to 408, with 19 sent twice. So the checker is wrong to want every ID. The other run spelt out all 471 |
| Deadlines with no verdict | In the run with kills, 4 of 740 had none. Each was surely missed by only 3 to 6 ms, between two sources, which bounds may hide. Their bounds were not read. The run with a suspended host had none in 584 |

In that last run, `emit` of the Node client without an agent once returned false. That was not traced.
