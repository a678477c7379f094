# N206: one missing post withdrew every true violation since its source's last event

State: fixed

**Found by** a model's fuzzer on real processes. baf7057 has it too.

**How it showed.** A source with its own times sent a capture, and then only promises for 20 s. One post went missing, so the next got 409. The gap began at that capture, and withdrew all ten true timeouts since.

**Cause.** The gap of skipped numbers began at the source's last event. Promises that were accepted since cover the missing events too.

**Fix.** It begins at the later of the two, as the manual said.

**Test.** `OwnTimesTest.theGapOfAMissingPostStartsAtTheLastPromiseAndNotAtTheLastEvent`, which failed before. **Cost.** None.
