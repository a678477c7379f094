# N2946: a checkpoint replaces the last one without having been read

State: open

**Found by** a model that reviewed the design, by reading. No checkpoint has been seen to be unreadable for this reason.

**What could happen.** A bug in the writer would spoil both twins' checkpoints alike. The older ones are deleted and the lanes trimmed, so the state would be lost once both twins had restarted.

| Weighed | Why not |
|---|---|
| Restoring each checkpoint in full | It holds the rows twice, which is what [stopped checking in a pile-up](N2901-small-nodes-that-fall-behind.md) |
| Restoring it into an engine of one position | That decodes every chunk and keeps almost nothing. But it analyses every rule that has a gap again, at each checkpoint, and [that can take seconds](N2701-one-rule-stops-all-checking.md) |
| Keeping the checkpoint before | The same bug would have written it |

**Test.** None fails, since no trigger is known. The engine's property tests and the simulator's restarts restore states at random moments.
