# N210: after one short outage, a webhook that limits its calls never got that outage's violations

State: fixed

**Found by** a model that tested the clients and connectors on real processes. The fixes of [N54](N54-poison-piles-up.md) and [N162](N162-courier-makes-its-own-429s.md) caused it, and no release has it.

**How it showed.** A webhook took one call in 2 s, and answered 503 for 8 s, once. The 20 violations of that outage had not come 98 s later, while 35 later notifications had.

**Cause.** What was set aside always got the turn just after a success, which is the one that such a limit refuses. It was tried once, and then gave way to new verdicts, which took the next call that was allowed.

**Fix.** A notification keeps its turn through twelve 429s in a row, which take 105 s, and through four 503s, with which some proxies limit calls. It does so whether it is new or was set aside.

**Test.** `PacingTest.aSlowerOneGetsTheVerdictsOfItsOutageToo`, whose cases all failed before.

**Cost.** A verdict that always gets a 503 now holds new ones up for 3.5 s at each of its turns, and one that always gets a 429 for 105 s.

## A slower limit that answers 503

Four tries take 3.5 s, so a receiver that took less than one call in 4 s still starved what was set aside. Twelve tries for every 503 would let one bad verdict hold up all others for minutes.

**Fix.** The courier learns the limit (`CallLimit`). Once new verdicts too have had a 503, in two spells in a row between successes, a notification keeps its turn for as long as the shorter spell. A 503 after that time disproves the limit.

**Test.** `PacingTest.evenIfItIsVerySlowAndSaysSoWithA503`. In virtual time every limit from one call in 2 s to one in 60 s passes, after outages of 8 s and 60 s. Of those 118 cases 73 failed before.

**Cost.** If a verdict crashes its receiver, every third crash may take about twice as long.

**Left.** Only what no design can know. A receiver that answers 503, and whose successes are over 90 s apart, cannot be told from one that has outages. What was set aside may then wait for as long as new verdicts take each success.
Nothing is given up: it is still tried, the cursor stays before it, and `status` warns. A longer turn would let one verdict that always fails hold up new alerts for as long.
