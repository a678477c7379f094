# The cliffs that had small fixes

## The problem

Some rules cost many times what Tallyfin's do: `at most N distinct` seven times, and twenty rules on one event 34 times.

## How it was measured

A scratch driver played `bench`'s shapes through a router and two shards on one thread, at 100,000 events/s of event time, with bounds of 2 ms. It timed only the shards, by the thread's CPU.
Each figure is one run of 10 to 25 s after 15 s, on a machine with twice as much load as cores. Like runs differ by a fifth. Twenty rules were also timed one by one, which is how their cause was found.

## A guard on time that steers nothing

If a guard on `time` decides what becomes of an instance, every event of the rule is replayed, since its own error bound may flip the guard. Sliding limits expand to pairs of lines: one that fails if the oldest time is recent, and one with the same effect that does not.
The test for steering saw through only the simplest pair. It now leaves out any line whose guard has all the conditions of the next line's, if the two have one effect. `Margins` judges such a guard when it fails, as it always has for `at most N times`.

| ns an event, for one copy | Before | After |
|---|---|---|
| Tallyfin, for scale | 850 to 960 | |
| `distinct` | 8,600, at half the rate | 1,660 |
| `expect buy if not ok at most 10 times in any 10s` | 6,700 | 530 |
| Twenty rules | 35,300 with only `distinct` mended | 17,900 to 20,100 |

**Wrong guess:** that the event's own condition comes last in such a guard. That held for `distinct`, and missed the filtered limits, which were a third of the twenty rules' cost.

## What is left

| Of twenty rules' 18 µs | Share | Cause |
|---|---|---|
| Two rules with windows | About 45% | Each event makes 1.8 KB of objects, and its key's entry is read, written and expired in three separate passes |
| Replays of a hot total | About 12% | A sum that is refused at its limit commutes only roughly, so its races are tried however far the limit is |
| Five rules that store times | About 20% | The sieve takes none of their steps |

Untagged events with bounds of 50 ms, as posts have, cost Tallyfin's shards 6,400 ns, half of it in replays that end with no failure. Only searching after a failure removes that, or the hot total's replays.

## What failed

| Try | Result |
|---|---|
| Due times inside the expiry heap, with eight children, since comparing slots was 12% of a window's profile | `window-sum` 3,139 to 3,140 ns, `look-up` 1,872 to 1,843, and 7% more memory for look-ups. The misses only moved. It was taken out |
| Passes a quarter as long, so that a window's objects stay in the cache | `window-sum` 4,160 to 4,600 ns, and `look-up` 2,390 to 3,820. Events near a pass's ends are read twice, and busy keys are stored more often |
