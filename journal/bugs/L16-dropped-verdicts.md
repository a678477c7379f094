# L16: stored verdicts were dropped for a briefly full disk, a step of the time, or a missing unit

State: fixed

**Found by** models that reviewed the cluster and the server, and one that followed the runbooks to the letter.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One full disk of four cut the log to 32 MiB, in 2 of 10 timings | Trimming acted on one sample, and raced with the move to a roomy disk | A disk must be short for 10 s on end. The log also asks to move as soon as its limit is near, and not only under 1 GiB free | `BrieflyFullDiskTest` |
| Putting the cluster's time forward by 40 days dropped verdicts that were a minute old | Age was the new time less the old | The log stores the time now and then. When a mark is missed, every run counts as stored that much later (`Downtime`) | `VerdictLogTest.verdictsDoNotAgeWhileTheClusterIsDown` |
| `--keep-verdicts 90` meant 90 seconds | A bare number was seconds | That option needs a unit | `StoredVerdictsTest` |

**Cost.** On a disk that really is short, new verdicts may wait 10 s for the first trim. Verdicts are kept longer by the time that the cluster was down,
and by up to an hour more for each outage. The mark is an ordinary stored value, so no format changed.

**Rerun.** The script of the second case demanded a violation for every timer, also for those that span the reset, which is a `clock` gap since [V13](V13-timers-forget-clock-error.md). A model that had not written either judged it wrong, and specified one as strict.
That passes on three real nodes: all 471 verdicts from before were kept unchanged, and the only suspects were the 101 timers that overlap the gap. On release baf7057 it fails, with 401 verdicts lost.
`ClockHolesTest.anOperatorPutsClusterTimeRightWhileATimerRuns` now demands that gap and its suspect.

**Rejected.** Restamping only the verdicts that are overdue at a start misses a step of 29 days, which makes none overdue and still costs them 29 days.

**Left.** A folder of an earlier release has no mark until this one has run on it, so put the time right after the upgrade and not with it. The early move has no test of its own, since it needs a log of over 400 MB.

An outage or a step of under two hours, or under a quarter of the retention, may count towards a verdict's age. That is part of the stated retention: at the default it is 0.3% for each, and a reader that misses a verdict is told.
More frequent marks would only lower the figure, and would fill an idle log.
