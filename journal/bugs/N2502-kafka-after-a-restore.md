# N2502: after a restore, a running `kafka` never relayed again

State: fixed

**Found by** a tester, which is a model, with `finds/operations/kafka_never_relays_after_restore.py`. Every timeout was then a false violation.

**Cause.** The command remembered having registered its topics, and retried for ever when the new cluster had no position.

**Fix.** When a position is missing, or another cluster answers after an outage, it begins again, in that cluster's group. `--fresh` does not hold for that second start.

**Test.** `KafkaFaultsTest.aRunningCommandGoesOnAfterARestore`. **Cost.** The records so far are a gap.
