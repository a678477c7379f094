# N663: a bridge's successor promised past the unsent spool of its predecessor

State: fixed

**Found by** a model that tested the fix of [W16](W16-redeployed-bridge.md) on real processes, before it was released.

**How it showed.** A bridge's second process could not reach the cluster, relayed 5 s of events into its spool, and exited. The third, on the same host, took over the first one's pause and
promised up to the present. Half a second later the spool was adopted: 306 events were late, and 304 false violations were withdrawn.

**Cause.** No lane had heard of the second process, so none waited for it. Only its host knew.

**Fix.** Before its first hello, a bridge looks for a left spool of its name that has had nothing acknowledged, and waits until that is gone, for up to 8 s. It holds back the hello and not
only its frames, since a hello has a promise too. Adopting the spool itself would not do: an agent may already hold it.

**Test.** `RedeployedBridgeTest.aSuccessorWaitsForTheSpoolOfOneThatNeverReachedTheCluster`.

**Cost.** One scan of the spool folders at a bridge's start. A successor on another host cannot know, as for any source before its first contact. A bridge avoids that by waiting for `connected()`.
