# N344: a `kafka` command that started just after a broker froze could relay nothing

State: fixed

**Found by** a model that tested the clients and connectors with two real brokers.

**How it showed.** One start in ten kept its partitions and read none of them until the broker thawed. They became silent, even those that the frozen broker never held.

**Cause.** Kafka's admin client had no connection to a listed broker, and began one to the frozen one. It prefers a connection that it has begun to a new one, and did not give that one up. So it never learned that the broker was gone.

**Fix.** Before it opens a partition, the command asks each of its replicas in sync a question by name. That leaves a live connection, which the client prefers.

Making a new client after a timeout was weighed. It takes 15 s, and forgets every broker but those that the command was given.

**Test.** `FrozenBrokerTest` has the real client and a scripted broker. Without the fix it times out as the command did.

**Wrong guess.** That test at first passed without the fix, as the client gave up after 5 s. It sticks only if the renewal of its list of brokers is waiting for the same connection.

**Cost.** Opening a partition waits up to 0.7 s for a replica that does not answer.
