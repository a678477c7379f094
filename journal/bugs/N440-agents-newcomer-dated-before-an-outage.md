# N440: Python and Node events were still put before an outage that they followed

State: fixed

**Found by** a model that tried to break the fix of [N370](N370-newcomer-dated-before-an-outage.md) on real nodes.

**How it showed.** Every node came back with its wall clock 9 s behind. A Java application that had started in the outage got its `clock` gap. A Python one got none, and 24 of its 40 doors were false violations.

**Cause.** That fix worked from a source's hello. A log's hello has no types yet, and has its promise for its earliest time. Only Java had been tested.

**Fix.** Each batch of a log that is new since the guess is checked by its own earliest event, once its types are known.

**Test.** `NewcomerAfterAGuessTest.theSameHoldsForAnAgentsLog`. **Cost.** None.

At first only the primary knew that a log was new, so a failover between its first batch and its first events lost that. A log that has brought no event yet now counts as new too, which the lane's entries tell
(`NewcomerAfterAGuessTest.alsoIfItsLaneFailsOverBeforeItsFirstEvent`).
