# Stragglers: wait, give up, or look ahead

## The problem

A rule's frontier is its slowest source's promise. In the `stragglers` profile a source is cut off for 20 s of every
minute, so a third of all alerts wait for it, for up to 20 s. With waiting alone, every one of the slowest 1% of alerts
fell in a cut-off. Pauses of 1 s and killed processes stayed under 1.4 s at p99, and needed nothing.

## Three designs on the same traffic

```sh
./slicewatch up --nodes 3 --data DIR --port P --memory 8g [--source-wait 1s]
./slicewatch bench --cluster 127.0.0.1:P --rate 100000 --sources 1000 --seconds 120 --warmup 5 --profile stragglers --seed 11
```

[`no-scout.patch`](stragglers/no-scout.patch) turns the scout off, for the first two. One run each, on a 32-core AMD EPYC
that was shared, with a load average of 40 to 60. That is a twentieth of the standard rate, where fixed costs make up most
of the CPU. *Unaffected* alerts are those that no overdue source could have changed, 56% of all.

| | Wait 30 s | Wait 1 s, then a gap | Look ahead |
|---|---|---|---|
| Unaffected p50 | 0.54 s | 0.55 s | 0.55 s |
| Unaffected p99 | 19.1 s | 8.0 s | **1.87 s** |
| Unaffected p99.9 | 20.2 s | 18.2 s | 2.65 s |
| The others, from the source's return, p99 | 10.8 s | 8.1 s | 1.2 s |
| All, p50 / p99 / p99.9 | 0.70 / 19.5 / 20.2 s | 0.75 / 20.1 / 21.2 s | 0.65 / 19.3 / 20.3 s |
| Conclusive share | 100% | 99.9% | 100% |
| Inconclusive verdicts | 0 | 21,414 | 0 |
| Events refused as late | 0 | 3,871 | 0 |
| Server CPU-s a million events | 14.9 | 41.9 | 16.0 |
| Peak memory of the three nodes | 3.2 GB | 8.8 GB | 4.2 GB |

No run had a false or a missing alert. The overall p99 is the same for all three, as it must be: a deadline that the
missing source could still meet has to wait for it. The row for "the others" flatters looking ahead, because the benchmark
counts an alert as affected if any stall at that moment could have changed it, even a short pause during a long cut-off.

A short wait loses on every count. It refuses events that were merely slow, pays for [doubt](doubt.md) on every binding,
and leaves each running total that a late event touched in doubt for good. Looking ahead is the default.

## How it looks ahead

The first plan was an overlay: copy each row as it is touched, and step the copies with the overdue sources as gaps. It
was not built, for two reasons. Following a binding through a gap costs ten times a plain step, for every event, to find
one violation in 20,000. And the copies go stale when the source returns, which is when the engine is furthest behind and
the scout is most needed.

So the scout keeps events, and no state. It threads each event onto a list for its binding. For a step that has a `fail`
line it replays that one binding from the engine's row, usually one or two events. Only if that fails does it replay again
with the overdue types as a gap. A returned source's events join the lists, and replays start from wherever the engine has
got to.

It starts only when a source is 1 s behind the others, and waits that long for any other straggler. That leaves the first
alerts of a cut-off just under 2 s, and makes 1 s pauses free. With 1.15 s, at 200,000 events a second, the unaffected p99
was 2.07 s. Only one twin scouts.

## What went wrong

- An event can be in a shard's inbox for one rule while another rule's rows for it are elsewhere. The first scout took the
  missing row for an absent instance, and raised a false alert. The property test found it on its seventh seed.
- Planted bugs, to check that test: ignoring the overdue types failed at seed 19, and ignoring a returned source's events
  at seed 69.

## What is left

If the source never returns and the rule then runs out of room for doubt, the engine calls a step inconclusive that the
scout has already reported. The violation is true, and both verdicts are stored.
