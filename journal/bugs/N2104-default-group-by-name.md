# N2104: naming the default group counted records twice

State: fixed

**Found by** a tester, which is a model, with `finds/kafka/default_group_by_name_counts_twice.py`.

**Cause.** One Kafka group had two sets of positions in the cluster, by how it was named.

**Fix.** Both spellings use the position that is furthest, and close any other that 0.2.0 made. Refusing the name would have stopped those who use it.

**Test.** `DefaultGroupTest`. **Cost.** One or two more calls for each partition at a start.
