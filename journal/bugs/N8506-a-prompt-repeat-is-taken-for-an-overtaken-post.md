# N8506: a repeat of a post with a tag from the future made a `delayed` gap, with no fault

State: partly fixed

**Found by** seeds 15000850047, 15000850081 and 15000850114 at 8974a8a6, three of 120. Each broke `NO_NEEDLESS_DOUBT` before its first fault.

**How it showed.** A proxy repeated a numbered post just after its first copy. Every posted type then had a gap of 4 s.

**Cause.** A node that learns that its copy was a repeat asks whether the other came over 100 ms later, since that one's bounds then miss the events. It dates the other by the answer's tag, or by the time now if that is earlier.
A causal tag had lifted the post into the future, so "now" counted. That included the 100 ms for which the answer had waited for the lane's next commit.

**Wrong guess.** That the backlog of these seeds had made a lane refuse a post. They only have long stretches without faults, in which the oracle allows no gap.

**Fix.** From level 4 the lane answers such a repeat with the time at which it read it (`PostDesk.EarlyRepeat`). The first try was taken by then.

| Option that lost | Why |
|---|---|
| The lane makes the gap itself | It also sees a node's own resends, whose answers nobody reads |
| Allow one more tick for a lifted post | A post that was truly overtaken by 150 ms would have no gap |

**Left.** Below level 4 the gap is still made, since 0.4.0 does not know the answer. Seed 15000850114 meets the repeat before it is raised to level 4, and still fails at fe52222f. With the check of the level taken out, it passes.
Seed 15000850081 passes, and 15000850047 now fails of [N8509](N8509-an-open-match-that-the-oracle-does-not-allow.md).

**Test.** `OvertakenPostsTest`. Its first case failed before, and its second must still be a gap. `alsoBeforeAnUpgradeIsFinalized` is expected to fail.
