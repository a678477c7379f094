# A rule that asks for prompt alerts

## The problem

With thousands of sources, the median alert takes about 0.7 s. Half a second of that is the wait for the slowest source's next promise, and 300 ms of slack for newcomers hide behind it.
Shorter periods for everybody would cost 2 to 4 cores at 40,000 sources, beside the 6 that the whole job takes.

## Options

| Option | Outcome |
|---|---|
| Ask the sources when a step fails | Not built. Promises are by type, so each violation would poll every source of the type |
| A provisional alert | Not built. It may be false |
| Types whose frontier runs *ahead* of the common one | Begun on paper. About 25 places in the lane take the common frontier for the greatest, to place gaps, markers and dismissals after all that has been judged. Missing one gives a false violation |
| **The common frontier is the prompt one, and all other types are held back** | Chosen. Holding a type back is what stated delays and overdue sources already do, so no format changes, and no shard knows of the feature |

`PromptTypes` has the types. While there are any, a lane writes its frontier at every tick, knocks at the voters at every tick, and keeps 100 ms of slack and not 300. Connections with a source of such a type get a period of 100 ms.
Ticks stay at 100 ms, since they cost every node.

`prompt` is like `shadow`: it changes no version. It waits for level 3 only because older nodes cannot parse it.

## What it costs

- **Its own types' newcomers** have 100 ms to be heard. Other declared types keep their 300 ms.
- **Everybody, a little.** Each frontier lists the other types, an idle lane writes ten entries a second, and a shard makes two passes a tick where it made one.
- A source that emits one prompt type sends all its events at that pace.

## The last 100 ms

On an idle machine, three nodes with 100,000 events/s from 2,000 sources gave a median of 255 ms and a p99 of 413, in one run of `bench --profile prompt` at 8063ea57. By 5 s, p99 was either about 322 ms, or 413 and more. So something was missing a tick.

A lane wrote its entry 40 ms before its feed's tick, and a slower commit waited for the next. With a prompt rule it now writes 20 ms before, and the feed sends at every fifth of a tick if it has an entry.
In the simulator the mean wait fell from 193 to 170 ms, and with syncs of 45 ms from 348 to 291. Sending at once was not tried: each lane's entry would then start a pass of its own.

With that, the same load on an idle machine gave [232 and 372 ms](where-the-time-goes.md#an-alerts-delay), in one run. By 5 s, p99 was about 303 ms, or else 400 to 437 when a promise came late.

## What reading found

A scout left a rule once that was within 350 ms of the common frontier. Beside a prompt rule, a crowded lane's other rules stay about 400 ms behind, so after one stall the scout would have stayed out for ever. It now leaves at 525 ms.

## Tests

`PromptRulesTest` times alerts in the simulator, with the word and without. Of 120 mixed seeds from 8700000000, with the word patched into two thirds of their tenants, 119 passed.
In 8700000103 a scout's true violation was the engine's suspect under a `clock` gap, which is what is left of [V23](bugs/V23-violation-or-suspect-by-chance.md).
