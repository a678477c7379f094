# N2111: `kafka-alerts` stopped behind one verdict, and missed others without a word

State: fixed

**Found by** a tester, which is a model, with `finds/kafka/alerts_topic.py`.

| What went wrong | Cause | Fix |
|---|---|---|
| One large verdict ended the command at every start | Only its evidence was left out, and only by Kafka's default limit | Long texts are cut too, and at last all but its ID, kind, rule, time and binding. When the topic refuses a record, the limit becomes half of its size |
| Verdicts expired, and no `missed-` was written | The cluster takes a reader at cursor 0 for a new one. Kafka forgets a cursor after 7 days | The cursor is saved before `ready`, also if it is 0. A topic that has had records and has no cursor counts as being at 0 |
| It exited if it was started while every node was down | It asked for the cluster's ID once | It waits, as `kafka` does |

**Test.** `VerdictTopicTest`, `KafkaFaultsTest`. Only the script checks a topic's own limit, a forgotten cursor and the outage.

**Cost.** The verdicts of a page with a refused record are written again. A new group on a used topic writes `missed-` if any verdict has ever expired.
