# N2104: naming the default group counted records twice

State: partly fixed

**Found by** a tester, which is a model, with `finds/kafka/default_group_by_name_counts_twice.py`.

**Cause.** One Kafka group had two sets of positions in the cluster, by how it was named.

**Fix.** Both spellings use the positions that exist. Refusing the name would have stopped those who use it.

**Test.** Only the script. **Cost.** One or two more calls for each topic at a start.

**Left.** Where 0.2.0 has already made both sets, each spelling keeps its own.
