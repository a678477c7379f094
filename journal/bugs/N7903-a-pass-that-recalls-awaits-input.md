# N7903: a pass that ended for its recalls from tiles waited for new input

State: fixed

**Found by** a model, in fresh seeds of `SieveIsInvisibleTest`.

**How it showed.** With memory full, a sieved run stopped short of its last frontier. On a node, a rule with many deadlines in tiles took only one batch of them for each step of its frontier. No verdict was lost.

**Cause.** A pass ends early once it has brought back its share of due rows. If it could see as far as the frontier, the inbox took that for a want of input.

**Fix.** The sieve says that it was cut short.

**Test.** `SieveIsInvisibleTest.aPassThatEndsForItsRecallsAwaitsNoInput`. Two seeds found it only once that test's shuffles had a limit, since they had not ended before.
