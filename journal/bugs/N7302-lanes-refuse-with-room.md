# N7302: lanes refused events though they had room

State: fixed

**Found by** testers (models), on real processes, in three ways.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| On a cluster over ten minutes old, lanes gave 429 about 9 s after both twins of a shard were paused | With no subscriber for some position, the start of the lane's term stood for the shards' progress | The lane remembers the last progress that it was told | `AdmissionTest.anOldLaneWhoseShardsFallSilentKeepsItsWholeBacklog` |
| After a restart in a backlog, or an outage under load, a lane gave only 429s for up to 68 s | What a copy has taken starts in 1970, and is set right only by a turn with nothing to do | The feed takes the later of that and the copy's latest cut, which subscriptions already carry | `SubscribersTest.aNewCopyThatHasNeverBeenIdleIsAsFarAsItHasJudged` |
| The first post after `up` had said "ready" on an old folder was refused, briefly | After an outage of a few seconds, the first credit still reached the clock, so the lane took itself for caught up. Its frontier then stood still for newcomers, and the clock passed the credit | A lane has caught up only once its frontier has moved, and its credit is ample | `RestartedLanesTest` |

The reverse held too: each failover gave shards that were down ten more minutes. From level 4, a lane whose shards are over 15 s behind notes their progress in its log, every 15 s of it, and the next primary starts from that. `RestartedLanesTest.aFailoverGivesShardsThatAreSilentNoNewAllowance` shows it.
The trim point could not stand in for the note, since a stated delay holds that back for as long as it likes.

**Wrong guesses.**

- That the wait of 30 s for newcomers holds the credit back after an outage. It holds types, and not the common frontier, which is all that credit looks at.
- That a copy should start from its least cut. A stated delay can put that over ten minutes back.
- That the third needs a folder that is long out of use. Seven restarts of real nodes did not show it. In the simulator, of 16 lengths of outage only 4 s did.
- That the simulator would show the second under a priced overload. It did not, since a turn there always finishes its input. That test was dropped.

**Cost.** None measured. A lane may be one window further ahead of a rule that is slower than the others.
