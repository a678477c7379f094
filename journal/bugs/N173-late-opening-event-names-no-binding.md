# N173: a late event that began an instance gave its binding no verdict

State: fixed

**Found by** a model that tested the fix of [V18](V18-a-dropped-event-that-fails.md) on real nodes.

**How it showed.** A silent source held a `close`. The account was reopened and closed again by others. When the first `close` came, no verdict named the account.

**Cause.** Only the present state was asked whether it names the event. The state at the event's time was asked only whether it fails.

**Fix.** The binding is also reported if the event may have set a variable or taken an arrow to a state then.

**Test.** `LateFailuresTest.anEventThatWouldHaveBegunAnEarlierInstanceIsASuspect`, which fails without the fix.

**Cost.** More late events name their binding.
