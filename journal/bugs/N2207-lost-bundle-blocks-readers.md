# N2207: after `give-up`, a lost bundle blocked every list of verdicts

State: fixed

**Found by** a tester, which is a model, with `finds/durability/give_up_after_a_flood_blocks_the_verdict_log.py`.
`alerts` never ended, and the log grew to four times its limit.

**Cause.** Bundles whose entries lay in the loss stayed listed, and every read of them was tried for ever.

**Fix.** The store forgets them whenever it leads or trims.

**Test.** `VerdictLogTest.aBundleThatWasGivenUpBlocksNoReader`. **Cost.** None.
