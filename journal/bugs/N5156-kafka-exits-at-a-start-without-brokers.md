# N5156: `kafka` exited if the brokers were down while it started

State: fixed

**Found by** a model, in one of the runs that traced [N2116](N2116-the-check-of-formats-failed.md). A command was restarted, and the broker was killed while it started. It exited with 3, and nothing was lost.

**Cause.** A running command waits through any outage, and a starting one waited for the cluster. But its first questions to Kafka were asked once, with a limit of 15 s. `kafka-alerts` was the same.

**Fix.** Those questions go through `KafkaProblem.awaitKafka`. A refusal, such as a wrong password or a missing topic, still ends the command.

**Test.** `KafkaProblemTest`, which checks that method and not the commands.

**Cost.** With a wrong address the command no longer exits. It logs that it is waiting, as it does for a wrong `--cluster`.
