# What testers saw after 0.4.0, and nobody has traced

Six models tested on real processes: three at the start, and three on the fixes of the log agent, of posts and of backlogs. Each found new bugs, and the three who attacked fixes found regressions in the first two.
Their finds have files in [bugs](bugs/README.md). **The fixes of endings, of the other feeds and of tiles (N7600 to N7804), and those of the regressions, have been attacked on no real cluster.** This page has the leads that are left.

| Lead | Seen |
|---|---|
| A node that goes back to 0.4.0 keeps its tiles on disk, until it is upgraded again or the shard moves | Once |
| A lost node's copies are rebuilt on survivors that lack the memory, which could cost a rule its instances. See [the run](ten-minutes-of-backlog.md#what-it-showed) | Once, with no rule suspended |
| Two scenarios of the record check under a backlog, with a kill and with an outage, failed. Lists lacked instances, which fits the first page's `as_of`. The second also had 53 needless `inconclusive` verdicts, mostly `late`. The other seven were not run | Once each, at a load of over 50 |
| `can-stop --wait` rightly said no for 100 s, as the twin lost ground. So its script could not finish | The same |
| Chains of edits and rollbacks had 19 violations that a checker did not expect. It does not model lengthened timers, which all five that were read had | Once. Not a bug, as far as can be told. `ChainsOfEditsTest` holds each violation of such chains to the plain words of its text, and passed 15,000 seeds. In 210 more edits on a real cluster, those that a model read were of timers that had begun under the shorter text |

A seventh model only read the changes from 32fab7040 to 3ad403aa. Its first lead was a false violation, which is [fixed](bugs/N5200-first-day-blames-the-past.md). These are its others, with the lines of 3ad403aa.

## 2. A gap counts as a rule's first event, and ends its past early

It is [fixed](bugs/N8500-a-gap-counts-as-the-first-event.md).

## 5. A full disk keeps a tile from being mended (N7801)

It is fixed, as [N8553](bugs/N8553-a-full-disk-kept-tiles-from-being-tended.md).

## 6. The lighter of two rules may be suspended, by its name (N7802)

It is fixed, as [N8450](bugs/N8450-the-lighter-rule-is-suspended.md).

## Read, with no lead

- Beside 0.4.0: it copies a batch's records without encoding them again, so a sequence survives it. First-event notices and PagerDuty's format 2 wait for level 4.
- The repeater's take-over, and PagerDuty's stored states across a failover.
- Stored values of 200 destinations: alerts, refusals and heard rules together come to about 4.0 of the 4.19 MB allowed.
- Tiles' owners after a restore, and two threads that mend one tile.
- Stale reports suspend no second rule, since they carry the number of their change.

N7700 to N7704 were only skimmed. N7607 to N7611, N7706 and N760 were not read beyond their journal entries.
