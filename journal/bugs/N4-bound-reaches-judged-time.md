# N4: a newcomer's event whose bound reached judged time withdrew nothing

State: partly fixed

**Found by** a model, testing real processes.

**How it showed.** A capture came 150 ms before its deadline, from a new source whose clock was 700 ms fast and which said so. It was accepted, and the timeout stood for good.

**Cause.** An event was late only by its time, and not by the early end of its bound.

**Fix.** It is accepted, and also logged as a late event of the judged part of its bound (`PartlyLate`). The first version did so for awaited emitters too, whose bounds can reach behind their promises, and `LaneTest` caught that.

**Tests.** `OwnTimesTest`.

**Cost.** Such an event's bindings are in doubt, as a late one's are, so a true violation of theirs may be a suspect. That is needed: the events that it races with may already be forgotten.

**Left.** A rule's very first post without times, if it takes between about 0.3 and 1 s to reach its lane. The fix was undone there, because of [N72](N72-first-post-called-late.md).
`OwnTimesTest.suchAPostCanWithdrawWhatItMayHaveAverted` is expected to fail.
