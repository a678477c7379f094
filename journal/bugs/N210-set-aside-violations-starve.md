# N210: after one short outage, a webhook that limits its calls never got that outage's violations

State: partly fixed

**Found by** a model that tested the clients and connectors on real processes. The fixes of [N54](N54-poison-piles-up.md) and [N162](N162-courier-makes-its-own-429s.md) caused it, and no release has it.

**How it showed.** A webhook took one call in 2 s, and answered 503 for 8 s, once. The 20 violations of that outage had not come 98 s later, while 35 later notifications had.

**Cause.** What was set aside always got the turn just after a success, which is the one that such a limit refuses. It was tried once, and then gave way to new verdicts, which took the next call that was allowed.

**Fix.** A notification keeps its turn through twelve 429s in a row, which take 105 s, and through four 503s, with which some proxies limit calls. It does so whether it is new or was set aside.

**Test.** `PacingTest.aSlowerOneGetsTheVerdictsOfItsOutageToo`, whose cases all failed before.

**Cost.** A verdict that always gets a 503 now holds new ones up for 3.5 s at each of its turns, and one that always gets a 429 for 105 s.

**Left.** A receiver that takes less than one call in 4 s, and says so with a 503. What was set aside may wait until no more verdicts come, and `status` warns meanwhile. Twelve tries would mend that, but proxies also give a 503
when a verdict crashes the service behind them, and that verdict would then hold up all others for minutes. `PacingTest.evenIfItIsVerySlowAndSaysSoWithA503` is expected to fail.
