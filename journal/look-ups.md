# Look-ups

`closed(login)` must reach the instance of the user whose `opened` had that login. A lane routes by the keys that an event has, so it cannot know that user's shard.

| Weighed | For | Against |
|---|---|---|
| A second shuffle: the login's shard sends a derived event to the user's | It scales | Derived events need logs, frontiers and trimming of their own, and each link of a chain adds a delay. A shard's recovery would depend on other shards |
| Every shard keeps the whole table | Instances are spread | Each shard still sees every event of both types, so the limit is one thread's, at the cost of all |
| The whole rule lies at one position | Nothing new to log, move or recover | One thread for each such rule |

The last won. Placing by a key that is both a parameter and in every `by` would scale, but none of the six rules that asked for look-ups has one.

Each event becomes one of a type that only its rule has, with the looked-up fields after its own. Rows, windows, races and gaps see only those. A block is joined one look-up at a time, so
an event can see origins that are later in the trace but may have come first. Each look-up in a chain holds the rule back by one more error bound.

## Doubt

| Weighed | Against |
|---|---|
| Turn an event with an open match into a dropped one for each possible match | Under an open gap every event would be dropped, and would stay so when the gap proved empty. The stamped order's failures would not be suspects |
| Treat a gap of the origin as one of the event, longer by the duration | A new rule with `within 30d` would have only suspects for 30 days |
| Step with the stamped match, and mark the bindings that the event may have had | Doubt ends only by time or a dismissal, and not when the possibilities come to the same thing |

The last won. A failure under a mark is a suspect, and is held back by the gap if there is one.

## What went wrong

- Under a gap, only the stamped match's binding was marked, though a hidden match may have any keys. That gave a false violation. A scenario found it, and random rules did not:
  in most the origin is also a trigger, so its gap causes doubt anyway. `LookupsPropertyTest` now takes each origin in turn out of traces for rules that only look it up.
- `at most N times` takes any gap to only bring failures forward. A hidden match can take an event away from a key, so that does not hold with look-ups.
- An event that had only been looked ahead at made its key forget older origins, so twins gave a suspect different reasons.
- A merge took in the gaps of a shard that had never had the rule's late events, and twins' digests differed.

## Cost

[`StepCosts.java`](look-ups/StepCosts.java) times one engine with exact times, with no sorting and no sieve. Half the events are origins. It ran three times on a busy machine.

| Keys | Plain step | With a look-up |
|---|---|---|
| One | 110 to 129 ns | 395 to 439 ns |
| 100,000, each with five origins a second | 193 to 208 ns | 2,063 to 2,209 ns |

The aim was three plain steps, which this misses. With 100,000 keys, a third of the samples are in the map, which fetches one key at a time and misses the cache on each: it compares a copy of the key,
copies the value, and settles its queue of expiry. Rows fetch a block's keys together. A key here also keeps three origins, since they come faster than a second, and the engine took 618 bytes for each.
Windows use the same map. [Fetching ahead in it](windows.md#a-second-try) took a third off the cost with many keys, and nothing off that of one.

## Reports of no match

The simulator and two property tests at first dropped these verdicts unread. They now compare them with the reference's `LookupMiss`. That found no bug in 60 seeds of the simulator and 600 of each test.
An engine that never reports, and one that reports every second, each fail the simulator and `MissesUnderGapsTest`.
