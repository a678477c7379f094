# N5057: The manual did not say that a kill between an action and its `emit` gives a violation

State: fixed

**Found by** a tester, which is a model, that killed a service after its commit. The source closed with no gap, and the rule that expected the event failed.

**Cause.** Nothing is left of an event that was never emitted. A gap for every killed process would make suspects of most deploys that end in a kill.

**Fix.** The behaviour stays. [The emitter's page](../../docs/emitter.md#when-a-process-ends) and [the limits](../../docs/limits.md) state it, and point to an outbox.
