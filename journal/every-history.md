# One oracle for gaps and races

## The problem

A violation must hold whatever the gaps held, and in every order that the error bounds allow. The tests drew 12 to 30 random fillings or true times of a long trace.
That finds a false violation only by luck, and cannot say how many certain failures were only suspects. So [W21](bugs/W21-certain-violations-under-a-gap.md) went unseen,
though under an open gap the example rules lost 4 in 10 of their certain violations.

## What was chosen

`reference.EveryHistory` plays every history of one short slice through the reference interpreter: each true time on a grid of 10 ms, each order, six values for a lost field, and up to three hidden events.
Histories with equal instances are merged, and keep the fewest failures. A binding's n-th violation is true if every history has n failures by then. The same number says which failures are certain.

`EveryHistoryTest` runs 500 seeds for each of four kinds of rule and five mishaps. It allows no false violation, and holds a floor under each share of certain failures reported.
It also tells the engine of a gap late, and adds a silence that proves empty. Neither changes the histories, so one oracle checks withdrawals and held-back violations too.

## The other checks

None was deleted, since the oracle covers none of them as strictly.

| Check | Has what the oracle lacks |
|---|---|
| `GapsPropertyTest` | Long traces with many keys, late events, minted keys and edits. With variables, it demands a failure at the very step |
| `EveryTruthPropertyTest`, `GapsInRacesPropertyTest` | Tags, wrong clocks, and times off the grid |
| `EveryOrder` | It demands each certain violation of a race, and not a share |
| The simulator's oracle | The one true history of a whole cluster |

## What went wrong

The first form let a failure up to 90 ms after a step count for it, even where no event had an error bound. That could have excused a false violation, and called
about 1 in 20 of the example rules' failures certain that were not. Slices with exact times now get no such allowance.

## Limits

One key, no tags, no values that overflow, and at most 4,000 runs at one moment. Every history that it plays is possible, so it never calls a true violation false.
