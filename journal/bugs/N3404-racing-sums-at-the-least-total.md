# N3404: a certain failure is only a suspect where racing sums bring a total to its least value

State: open

**Found by** `EveryTruthPropertyTest -Dseeds=1200`, in 1 case of 15,610: `aFailureThatEveryOrderHasIsAViolation[1689]`.
The total reaches -2^63.

**Cause.** Not traced, and not tried on 0.2.0.

**Test.** Only that run. The case lies beyond the default seeds, so CI does not run it.
