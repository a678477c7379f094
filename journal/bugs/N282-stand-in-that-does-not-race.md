# N282: a failure stood in for a step that it could not race with

State: fixed

**Found by** a model, testing real processes.

**How it showed.** A `use` raced with the `start` that would have allowed it, and was a violation. In the other order only a timeout failed, 400 ms too late to race with the `use`. The binding was guilty, but the alert named a failure that may not have happened.

**Cause.** Later events chained the race on, and each failure and each timer in a group was given the span of the whole group.

**Fix.** Each has the bounds of its own event.

**Test.** `ChainsOfRacesTest`.

**Cost.** Such a step is a suspect. Orders in which different events started a timer are joined a little less often.
