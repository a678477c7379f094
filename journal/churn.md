# What lost hosts and slow sources cost

All figures are single runs of `bench` with 400 sources and 15 s of warm-up, against two real nodes. Nodes and load shared five cores of a busy machine, under a profiler. Compiling is a fifth or more of each cost.
No run had a false or a missing alert.

## A running total at the start of a gap

An event within its bound of a gap's start opens a case, since a hidden event may have come first. A total never agrees with its row again, so it kept that case, and the busiest account always has such an event.
Each of its later steps then took 15 µs and stayed out of the sieve: two thirds of the shards' time after one host was lost.

**Chosen.** No case is opened if the event and all that the gap may hold are sums that commute (`Edges.commutes`). Either order gives the same instance, which a replay at the next failure already allows for.
The event's own failure is weighed against the gap as before.

| `churn`, 200,000 events/s for 55 s | Before | After |
|---|---|---|
| CPU-s per million | 17.1 | 8.2 |
| CPU-s in `gaps` in each 10 s, well after the loss | 11 to 15 | 1.0 |
| Worst p99 of any 5 s, from 10 s after the loss | 9.8 s | 0.65 s |
| p99 of the whole run, which includes the 5 s until the host is reported | 8.7 s | 6.4 s |
| Moves | 12 | 0 |

The standard workload was not run at this rate, so the ratio to it is not known. Of that 1.0, the largest parts are judging failures, and asking for each event whether its key has a mark.

**Wrong guess.** That this could be kept to totals that never end. The benchmark's ends at an audit, as most real ones end some day.

**Not built.** Dropping a case later, once a replay covers it. A case must first settle for 1 s, which at full load is 9 s of one core for the hot account. It is still needed for a gap that may hold a reset, where the cost stays as it was.

## Stragglers

At 300,000 events/s, `stragglers` took 6.7 CPU-s per million over 100 s, and the standard workload 4.0 over 55 s. That is 1.66 times, against an aim of 1.5. Unaffected alerts had a p99 of 1.5 s. The others came
5.3 s after the source's return, against an aim of 1 s. Why was not traced. The likely cause is the busy totals that the scout skips, which wait for the whole backlog.

At 200,000 events/s the scout took 2.3 µs an event, as much as both twins with the sieve. Half is looking at steps, one rule at a time, and a third is putting events on lists. It needs one look-up for all rules of a key, as the
sieve has, which would be about 0.5 µs. Nothing was changed.

## Which analyses could go

Nine were turned off together: the search for events that only hasten, marks that narrow, the keys of drops, late events that a gap allowed for, gaps that move only readers, following a busy row, following a key that starts twice,
the narrower bound of a failing event, and children that settle with their parent. Ten of the 20 shares in `EveryHistoryTest` fell, by up to 3.7 points, and four scenarios failed.
They were not tried one by one, and none was removed. The last five are the ones to try.
