# N5055: A post that stated a delay, and had no times, was stamped on arrival

State: fixed

**Found by** a tester, which is a model, from a public report that Fluent Bit puts its times in `date`. A capture that took 0.5 s, and was held for 4 s of
the stated 8 s, was a false violation.

**Cause.** A line with no `time` was stamped in any post, though this one had said that its arrival means little.

**Fix.** With a `max_delay_ms` above 0, such an event is refused, with a message that names the cause. Its gap covers the delay. An undeclared event with no time gets
the post's earliest, since a stamp would move its source's later lines. I did not guess at `date` or `@timestamp`: either may be when the shipper read the line.

**Test.** `ShippedPostsTest.anEventWithNoTimeIsNotStampedIfItsSenderMayHaveHeldIt`, which failed without the fix, and `PostedEventsTest`.
