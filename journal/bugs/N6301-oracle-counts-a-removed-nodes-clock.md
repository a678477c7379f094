# N6301: the simulator expects a removed node's clock to spare the cluster a guess

State: fixed

**Found by** seed 8300500008, when a change to acknowledgements gave it another history. It broke `NO_NEEDLESS_DOUBT`: "no fault explains why node 0 had to guess the time".

**Cause.** The oracle was wrong. It allows a guess only if no node had the time, and it asked every simulated host. Node 1 had been drained and removed at about 8 s, and ran on with its clock set. Both members then lost their power or their disk four times in 6 s.
A node that is no member has no vote, so they had only rough times. My first guess was [N1323](N1323-guess-without-a-loss-of-power.md)'s slow network, but the leader's log showed two votes and no delay.

**Fix.** `Guesses` asks only members.

**Test.** That seed.
