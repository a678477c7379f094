# N330: a refused event lost its place in its source's order

State: fixed

**Found by** a model that read the code, and then ran three real nodes.

**How it showed.** A source with its own times posted `close`, then a `reopen` that got a 400, and then `hold`. If the first two had one millisecond, or its clock had stepped back, the hold was a false violation. No fault was needed.

**Cause.** A refused event is logged under an incarnation of its own, so that it uses up no number. So a tie with its source's events was decided by chance. It was also not lifted past that source's last accepted event.

**Fix.** It is lifted as an accepted one would be, and its bound reaches 1 ns ahead, so that it races at a tie. If a later event of its source has no later time, it is placed just before that one (`RefusedPost.precede`).

**What failed.** A bound that reached *back* to the later event gave a violation and then a withdrawal, since rules doubt only what comes after a drop's place. A bound of 1 ns both ways would have made every such event late news, which
[N338](N338-future-line-withdraws.md) made plain. The first form of the test compared a rule with a string, and so passed without the fix.

**Test.** `PostedTimesTest.aRefusedEventKeepsItsPlaceInItsSourcesOrder`, whose eight cases fail without it. **Cost.** None.
