# When a twin takes its leader's state, and what it has meanwhile

## The problem

A twin rests in a burst, and then copies its leader's state. It [had no state while it copied](bugs/N8104-twins-give-up-their-state-together.md), for up to a minute, just when the cluster was most likely to lose a node.
And with dear rules it [did not copy at all](bugs/N8451-a-twin-with-dear-rules-never-copies.md).

## What it has meanwhile

| Option | Outcome |
|---|---|
| Let one twin copy at a time on each node | Not built. Those that wait stay minutes behind for longer, and a failover costs them nearly as much as one to a checkpoint |
| Write a checkpoint before giving the state up | Not built. It costs as much as the copy, when there is no CPU |
| Keep the engines, and build a new checker around them on a failure | Not built. An engine can be between two halves of a storm, which only a save resolves |
| Predict whether both states fit | Not built. Twins on one node would have to claim memory, and a leader's state is of another size |
| **Keep the whole copy, paused, and drop it when memory gets short** | Chosen. Each page asks the budget. A refusal or a silent leader then costs nothing |

A copy that takes its twin's state because the two differ still drops its own first, since that is the wrong one.

No checkpoint is written during a transfer. So the offsets that lanes may be trimmed to stay those that the new state is checked against, and no sweep takes the arriving tiles for strays.

## When it copies

The trail must be over 45 s, and over twice what the last transfer took, up to three minutes.

| The state costs, at 11 ns a byte | It copies |
|---|---|
| Under a sixteenth of the replay, by the twin's measured CPU time | At once, without rests. Spare work may always have a sixteenth |
| Less than the replay | Once the leader is prompt, or three minutes ahead |
| More | Never |

At full size a state of 500 MB takes 5.5 s, and a replay of 45 s about 7. So that case copies as it did.

A new state does not restart the two minutes after which a late copy checkpoints, and a paused twin looks whether one is due. At first it did restart them, so a twin that copied every 45 s never had a checkpoint, and pinned the log. The logs of a failed fault check gave that away.

## Why no verdict can change

Both states are the function of the same logs, and either may publish. Only the choice between them depends on time.

## What failed

Keeping the state shifted the simulator's random draws, and `BacklogTest` then missed a transfer that it expects. The twin had looked 2 s before its leader was prompt, and again when its own trail was down to 41 s.
Over half of its looks found no leader at all, since that had last been heard too long before. It now looks whenever it hears the leader.

That was then too quick for `RunawayRuleTest`. A rule that had held both twins back was removed, one leapt two minutes ahead, and the other copied it an instant before it would have leapt too. A trail must now have been long for a second.
