# N8409: a lost host's gap started in 1970, and withdrew every stored violation of its types

State: fixed

**Found by** seed 8000003047, which broke `WITHDRAWALS_HAVE_EVIDENCE`.

**How it showed.** A new source could not reach its first lane, and moved to another. Its host then lost power. After the reboot, its `died` gap began in 1970, and a true violation from before the source's birth was withdrawn.

**Cause.** The adopted spool closes on the first lane too, which had never heard of it. Its hello says that 48 records were acknowledged. A lane takes no promise from such a hello, since it may have lost those records and must not judge their time.
So the source's promise stayed 0, and every gap of a source starts after its promise.

**Fix.** Such a stranger's promise is the earliest time in its hello, but no later than the lane's frontier. So its gap covers all that it has not sent, and all that is not judged, and the frontier still waits for it.

**Limit.** The gap from 1970 also covered records that the lane had really lost. Those have the lane's own `vanished` gap, unless an operator vouched for an old disk as whole. A spool that closes cleanly was never covered then either.

**Test.** `LaneTest.theTailOfAStrangerWithAcknowledgedRecordsStartsWhereItSays` failed before, as did the seed.
