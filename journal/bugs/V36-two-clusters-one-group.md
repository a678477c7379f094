# V36: two clusters on one topic each judged half of it

State: fixed

**Found by** a model, testing the connectors on real processes.

**How it showed.** A second cluster with the default group got one of two partitions, and reported 10 of 20 right cases.

**Cause.** The default group was the same for all clusters, and a cluster knew only the partitions that reached it.

**Fix.** The default group has the cluster's ID. Positions keep their old name, so nothing is read again. Every command also registers all partitions, so two clusters that are given one `--group` get gaps.

**Tests.** `KafkaFaultsTest`.

**Cost.** Where Kafka allows only the group `slicewatch`, the command needs `--group slicewatch`.
