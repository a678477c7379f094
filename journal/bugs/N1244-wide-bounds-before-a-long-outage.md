# N1244: events from just before a long outage get bounds of over 100 ms

State: open

**Found by** seed 171001007 of the simulator with `--crowded`, at `4f778539`. A failure is a suspect though its events are 53 ms apart. No verdict is false, and none is missing.

**Cause.** A node is lost for good at 4.12 s, and the other two lose power at 5.07 s. The cluster then waits for its operator.
An event's late bound needs a reading of the clock that follows it, and grows with the time until that reading. Events from 3.68 s on had not been sent, and got late bounds of 117 ms.
One of them, at 3.97 s, so races with an event at 4.02 s, and the suspect follows from that.

The oracle allows that event only 20 ms. Its limit grows with the time since trouble began, and not with the time until it ends. It also does not count the loss of a node as trouble.

Seed 6000020156 is of the same kind. A source is suspended for 280 ms during an outage. An event from 5.5 s earlier has had no reading since, so its late bound is 335 ms, and a look-up's match is left open.

**No emitter can know better.** Take the test's two events, 50 ms apart, and a minute without a reading. In one run the first host's clock is exact. In another its machine is frozen for 55 ms just before its event, as in a live migration, which stops
the wall clock too, and then runs fast by 920 parts in a million, which bounds allow for. Every reading and every stamp is the same in both, and the events' true order is not. So only a suspect is right for both.

Believing the wall clock about stops would end it, and give a false violation in the second run. Either change to the oracle would pass the seed, but would loosen it.

**Test.** `UnsentAtAnOutageTest.andIfTheyHadNot` is expected to fail. Both seeds now have other histories, and must pass.
