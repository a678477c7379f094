# N18: a `kafka` command that was cut off from the cluster kept its partitions

State: fixed

**Found by** a model, testing real processes.

**How it showed.** Its standby idled, the partition became a gap, and 25 violations were lost.

**Cause.** The polling thread stayed in the group whatever the cluster did.

**Fix.** A command that has not been told the time for 5 s leaves its group, and joins again when it is.

**Tests.** `KafkaFaultsTest`.

**Cost.** After an outage of the whole cluster, reading resumes a rebalance later.
