# N146: `sources` counted a Python or Node source's bytes as its events

State: fixed

**Found by** a model that tested real processes.

**Cause.** The count was the source's next sequence number. For a relayed log that is its position, and an agent's positions are bytes.

**Fix.** The lane counts the events of each post, and lists that count for an agent's logs. A Kafka partition still shows its offset.

**Test.** `ClientsTest.anAgentsLogIsListedWithItsEventsAndNotItsBytes`.

**Cost.** A lane's head and its note of a post have one more member, which reads as 0. So a source that is open through an upgrade counts from then.
