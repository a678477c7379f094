# N371: a short stop on a slow network was taken for a rate

State: fixed

**Found by** the simulator, in seed 94003368, as a guess of the time that no fault explains. It was not tried on real processes.

**How it showed.** The leader was suspended for 59 ms while messages were delayed by up to 95 ms. Three seconds later cluster time gained 11 ms in one second. That pushed every node ahead, which is a `clock` gap.

**Cause.** Round trips measure the nodes' monotonic clocks against each other. [N147](N147-stop-taken-for-a-rate.md) relies on the trips around a stop to rule a rate out, and slow ones do not. The quick trips before and after the delay then proved a rate of 1%.

**Fix.** A rate beyond the allowance for drift counts only as far as each half of the trips proves it by itself. One stop lies in only one half (`ClockRates`). Asking that of every rate would have made a small drift take much longer to prove.

**Test.** `ClockRatesTest.norIsAShortStopOnASlowNetwork`, and the seed.
