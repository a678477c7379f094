# N8454: during a move, two late copies gave up their states for each other

State: fixed

**Found by** a tester (a model), once on real nodes.

**How it showed.** A range's new copy was level, and both old ones were late. Those dropped their states in the same 10 ms, were refused, and went back to checkpoints: from 91 s behind to 128 s.

**Cause.** A copy measured its trail against whichever copy was furthest, but asked its first live twin for the state.

**Fix.** It asks the copy that leads it. Since [N8104](N8104-twins-give-up-their-state-together.md), a refusal also costs it nothing.

**Test.** `TrailingTwinTest.duringAMoveBothOldCopiesAskTheNewOneThatLeadsThem`. Without the fix, each asked the other.
