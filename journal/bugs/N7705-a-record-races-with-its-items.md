# N7705: a record raced with its own items

State: partly fixed

**Found by** a tester, which is a model, on real processes.

**How it showed.** One Kafka record with no source had three items where its total allowed two. That was only a `race:` suspect, though the manual says that items follow their record in order.

**Cause.** A lane writes all of a batch's lines that name no source as one source with no order, so that two producers' records race.

**Fix.** A record of several events goes to an ordered source, a *chain*, whose earlier records ended before its own bound begins. Those are in order anyway. This covers Kafka and OpenTelemetry. It also caused [N8612](N8612-wrapped-events-take-their-arrays-order.md).

My first version gave chains hashes for incarnations. Records of one time were then sorted by those, and not as the log has them. Only failures of the stamped order are weighed, so a suspect between two records vanished.

| Not used | Why |
|---|---|
| A source for each record | Each takes 148 bytes in every shard's table, and a record may come every microsecond |
| A tag from each item to the one before | A tag proves an order after all of its giver's earlier events, and so after other records |

**Test.** `RelayedLogsTest.theEventsOfOneRecordShareAnOrderWithNoRecordThatTheyMayRace`, and `ItemsOfOneRecordTest`.

**Cost.** In dense traffic each such record is a frame of its own in the log. A log with over 1,024 of them within one error bound has the rest race as before.

**Left.** A post with `max_delay_ms`, times and no source has the same suspect. Its answer's tag names the one source that all its lines have, so chains would take that proof away. `ItemsOfOneRecordTest` expects that case to fail.

Two ways were weighed since, and neither was built. A post whose records do not overlap could go to one chain as a whole, which its tag would name. That misses any post with two records within one bound, as in that test.
A tag that names several sources would cover all, but every emitter reads tags.
