# N145: the agent stopped waiting for a new emitter during an outage

State: fixed

**Found by** a model that read the agent. It was shown in a unit test, and not on real processes.

**How it would show.** A Python process forks while the cluster is out of reach for over 20 s. When it is back, the parent's promise may pass the child's first events. They are late, and the deadline that they met is a violation until it is withdrawn.

**Cause.** A host's emitters wait in the place of a newcomer for 20 s, so that one which the cluster will not take cannot make them all silent. Those 20 s ran whether or not anything could be sent.

**Fix.** They count only while the cluster answers the host's batches.

**Test.** `NewEmittersTest`. **Cost.** None.
