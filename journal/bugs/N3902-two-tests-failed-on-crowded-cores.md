# N3902: two tests failed once on crowded cores

State: open

**Found by** a run of the `cli` tests at commit 28aa2bbc, at a load of about 100 on 32 cores. Neither has been traced,
and neither test was changed.

| Test | What showed | Suspected cause |
|---|---|---|
| `FeedNamesTest` | A post without times, the first of its types, got a `late` gap, so its violation was a suspect | Rules passed its time while it was on its way. That is either the limit for a newcomer, or comes from dating a post by its first byte (N2410) |
| `EmitterCasesTest.aTagADayAheadIsDoubtAboutOneHoldAndHurtsNoOther` | `verdictsUpTo` gave none of its three verdicts. All three reached the next case, which failed too | Either the test's wait is too weak, or the cluster called a time complete before its verdicts could be read |
