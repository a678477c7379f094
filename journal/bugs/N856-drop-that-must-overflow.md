# N856: a dropped event that would have started an instance only by overflowing does not name its key

State: open

**Found by** `GapsPropertyTest.knownDropsAreReportedAndLeaveOtherBindingsExact`, at seed 1000000663, in one case of a thousand. That seed has given other rules since windows were added. It fails again if `RandomRules` draws none.

**How it shows.** The initial state has `on e0 if 0 >= ceil(1 / (price / 0), 6) -> done`, and an `e0` is dropped. Had it arrived, its key would have got an overflowed instance and an inconclusive verdict. The drop gives that key no verdict.

**Cause**, from reading the code. `Reckoner.rounded` takes a rounding with an unknown input to give some value, though a division by a known zero overflows whatever the input is. So no move of the dropped event leaves an instance.

**Why it is left.** [The limit](../../docs/gaps.md) that a gap holds no value which overflows covers it, and `assertDropsReported` does not know that limit. A fix would have `rounded` notice a divisor that is exactly zero.
