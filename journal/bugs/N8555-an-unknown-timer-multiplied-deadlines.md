# N8555: after an outage, a busy key followed hundreds of deadlines, and its rule was suspended

State: fixed

**Found by** a model tester, in 2 of 2 runs.

**How it showed.** One key has 1,500 events a second, under a rule that stores their time and ends its instance after a minute. Every node is paused for 60 s. The rule then checked 0.3 s a second, and was suspended, which is a gap.

**Cause.** The timer came due among events with wide bounds, in a race too large to try. After that it may fire at any moment. So each later event may be the one that starts a new instance, and adds a scenario with its own deadline.
A dump showed one more for each 25 ms. They were blurred only at 512, and every event stepped them all.

**Fix.** Beyond 16 scenarios, those in a state whose timer is unknown in one of them forget their deadlines too, and so join. That covers every order that they covered, so no violation can be false.

| Option | Why not |
|---|---|
| Leave races out of the count by which rules are suspended | A rule whose races outgrow the CPU in calm would then stop all the others |
| Only search the set of scenarios faster | Each event would still step hundreds |
| The limit of 48 that timers which start timers have | That also forgets variables, and gives up races that can be tried |

**Wrong guess.** The tester's stacks pointed at the search of the set. Three loads in one engine with wide or uneven bounds did not show it at all, since uneven bounds make groups that start the doubt afresh.

**Test.** `CostOfRacesTest.aBusyKeyWhoseTimerIsNotKnownTakesAFewStepsForEachEvent` took 254 steps an event before, and may now take 40.

**Cost.** A key with 16 to 512 events in one such timer now keeps an unknown deadline for as long as it stays that busy, where it had a list of possible ones. Twins of two releases may differ in whether such a failure is a suspect.
