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

## What reading found

A scout left a rule once that was within 350 ms of the common frontier. Beside a prompt rule, a crowded lane's other rules stay about 400 ms behind, so after one stall the scout would have stayed out for ever. It now leaves at 525 ms.

## Tests

`PromptRulesTest` times alerts in the simulator, with the word and without. Of 120 mixed seeds from 8700000000, with the word patched into two thirds of their tenants, 119 passed.
In 8700000103 a scout's true violation was the engine's suspect under a `clock` gap, which is what is left of [V23](bugs/V23-violation-or-suspect-by-chance.md).
