# N3404: a certain failure is only a suspect where racing sums bring a total to its least value

State: fixed

**Found by** `EveryTruthPropertyTest -Dseeds=1200`, in 1 case of 15,610: `aFailureThatEveryOrderHasIsAViolation[1689]`.
The total reaches -2^63.

**Cause.** An amount was itself -2^63. To take it out of a total again, `Box` negated it, which overflowed though the difference fitted. The binding was then taken to be perhaps frozen.

**Fix.** It subtracts. This holds at every level, since it concerns one number.

**Test.** `OverflowsInRacesTest.theLeastAmountFreezesNothingIfItFitsInEveryOrder` failed before.
