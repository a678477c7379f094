# N394: a new text's first event did not allow for a gap that starts within its bound, in one twin

State: fixed

**Found by** the search of [N391](N391-held-violation-waits-for-a-later-gap.md), on the engine alone, once in 5,400 cases after those fixes.

**How it showed.** A rule is added, or edited with `--fresh`. A gap starts within the bound of its first event. One engine kept doubt about that binding and the other none, so their digests differed. No verdict was seen to.

**Cause.** A rule gets ready for a gap that is about to start only once it has started itself. If its first event is in the stretch in which it starts, that event is taken first.

**Fix.** It also gets ready at that first event (`Doubts.trackerForStretch`).

**Test.** `TwinsTest.whetherOrNotANewRulesFirstEventIsInTheStretchInWhichItStarts`.
