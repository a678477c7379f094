# V32: a refused batch was a gap only at its first event's time

State: fixed

**Found by** two testers, both models, on real processes: one recorded clients' requests, and one tested Kafka.

**How it showed.** One bad line in 12 s of captures gave 20 false violations. A refused heartbeat was struck out by the next one, which left no gap. A post
that was mended in two steps, and two bad records in one Kafka backlog, put accepted events in doubt.

**Cause.** A refused post kept one stretch for all its events. They were all logged at its start, with its length as their error bound, and the router cuts
bounds at 1 s. Events were recognised again without their times, and only in the first waiting post that matched. A relayed batch kept one loss for each type.

**Fix.** `RefusedPost` keeps each event's own time, lifted by its tag and by the lines before it. An event whose bound is over 1 s becomes a stretch. For a
source with its own times, the time is part of what makes an event the same. An accepted post strikes its events from every waiting post of its client.
`UnreadRecords` joins only stretches that touch. Equal refused events were also logged once however many there were, and are now logged each.

**Tests.** Three cases of `RefusedTimesTest`, and `RelayedEventsTest.twoBadRecordsAreNoGapBetweenThem`. The testers' four scripts pass.

**Cost.** None measured. No format changed.
