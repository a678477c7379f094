# N5152: a vendor's client file made a takeover outlast the source wait

State: fixed

**Found by** a tester, which is a model, that compared the command's assumptions with Confluent Cloud's usual client file.

**How it showed.** With `session.timeout.ms=45000` in `--config`, the second command took over 45 s after a kill. All 10 planted violations were suspects.

**Cause.** The file overrode the command's own waits, whatever they were. A long `metadata.max.age.ms` or `request.timeout.ms` leaves a partition unread in the same way.

**Fix.** `Consumers.withShortWaits` leaves out any of those waits that is over half the cluster's source wait, and logs that. Nodes give the source wait in a header of `/v1/time`.

| Option | Why, or why not |
|---|---|
| Warn, or refuse the file | Users paste these files, and most of their lines are needed |
| Always use the command's own | Brokers may demand a longer session, and a slow link a longer timeout |
| **Use the file's, up to half the source wait** | Chosen. Whoever needs a long session raises the source wait, which they would need anyway |

A member in the answer's body was the first plan. Commands of 0.3.0 refuse an answer with a member that they do not know.

**Test.** `ConsumersTest`, and `KafkaFaultsTest.aCommandHasItsClustersOwnGroupAndLeavesItWhenNoNodeAnswers`, whose file has a session that the brokers would refuse.

**Cost.** A file with such a wait has the command ask the cluster before it asks Kafka. A node of 0.3.0 is taken to wait 30 s.

**Left.** After an outage of the brokers, producers get 5 s more. That is less than librdkafka's longest pause between connections, so `--max-delay` must cover the rest, as the manual says of retries.
