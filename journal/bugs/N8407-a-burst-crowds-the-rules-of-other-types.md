# N8407: a burst of one type gave the rules of other types a `crowded` gap

State: fixed

**Found by** two of the first 16 [strained seeds](../strained-seeds.md), which broke `BEING_BEHIND_COSTS_ONLY_TIME`.

**How it showed.** 10,500 events of one type came at one instant. A rule with windows, which does not use that type, got a `crowded` gap.

**Cause.** A batch counts its events by type for the 16 types with the widest bounds, and all the others as one that may be any type. The burst had narrow bounds, so it counted for every rule.

**Fix.** A type that has over a 16th of a batch is counted by itself too. That is at most 15 more entries of 16 bytes. It changes only an estimate of memory, which is still never too low.

**Test.** `OneWideEventTest.aBurstOfOneTypeAmongManyIsNoCrowdForTheRulesOfTheOthers` failed before.

**Limit.** A burst that is spread evenly over more than 32 types still counts partly for every rule.
