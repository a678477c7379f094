# N5054: One ordinary log line cost its whole post

State: fixed

**Found by** a tester, which is a model. A line with no `event` got its post a 400, which a shipper cannot mend. So a true double refund in that batch was only a suspect.

**Cause.** A body was decoded in one go, up to its first error.

**Fix.** `PostedEvents` reads record by record. A line that is no event is ignored, or is a gap of its own if it may wrap one. With `max_delay_ms` and no key, a wrong event is
such a gap too. [The design](../answers-for-log-shippers.md) says why.

**Test.** `PostedEventsTest`, which includes 20,000 damaged bodies, and two cases of `ShippedPostsTest`, which failed without the fix.

**Cost.** Large posts decode about 40% more slowly. A line such as `{"state":"refunded"}` is a gap if `refunded` is a declared type.
