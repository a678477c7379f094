# H16: one large record ended `kafka`, and a 204 with a length was a failure

State: fixed

## The record

**Found by** a model, testing the connectors on real processes.

**How it showed.** On nodes of 512m, a valid record of 2 MB got 413. The command exited with 2, and all its partitions stopped.

**Cause.** Any refusal was fatal.

**Fix.** After a 413 the batch is halved. A record that is too much by itself is sent as a bad one, which is a gap. The promise of the refused batch is taken back.

The command also stopped for `request.timeout.ms=30000` in `--config` (part of H11). The admin client now keeps its own timeouts.

**Tests.** `PartitionTest`, `KafkaFaultsTest`.

**Cost.** Such a record is a gap where a larger node would have taken it. A node still charges for each `{`, which overstates nested records.

## The 204

**Found by** a model testing the connectors on real processes. One violation came 7 times in 35 s.

**Cause.** Java's client fails the exchange for such an answer, and the status was read only from a whole exchange.

**Fix.** The head decides, so a 200 whose body is cut short counts too. For this 204 the client never shows the head, and its exception's message is the only sign.
`JsonPosterTest` fails if a JDK changes it.

**Cost.** None.
