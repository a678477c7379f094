# N331: a post that a fault delayed, and that was then refused, was blamed for the delay

State: fixed

**Found by** a model that read the code, and then ran three real nodes.

**How it showed.** Five captures without times went to a paused node, and 4 s later to another, which gave a 400 for one of them. All five timeouts were false violations.

**Cause.** Only an accepted post opened the `delayed` gap of a wait for retries, and only its keys were noted. The refusal's own gap lay at the retry's arrival, after the deadlines.

**Fix.** A refused post opens that gap too, for the types that are awaited, and its keys are noted (`PostWatch.refused`). If some cannot be read, the gaps of that wait are never narrowed.
It does not make a type awaited, or one 413 would do so for every type, for a week.

**Test.** `PostedTimesTest.aRetryThatIsRefusedIsNotBlamedForTheFault`. **Cost.** An unreadable post in such a wait leaves every key in doubt.

**Since then** no such gap [has keys](../post-leases.md).
