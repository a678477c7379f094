# N5101: MySQL and MariaDB gave false violations

State: fixed

**Found by** a tester, which is a model, with real MySQL 8.4, MariaDB 10.11 and Debezium 3.7.1. The manual had a recipe only for Postgres, and the command took any database.

| What went wrong | Cause | Fix |
|---|---|---|
| An insert that waited for a lock seemed to precede what it waited for, and a long transaction was late | Without GTIDs, and always in MariaDB, the time is that of the statement's start | The recipe has GTIDs. Otherwise it is refused without `--assume quick-commits` |
| A rolled-back insert counted | The log has an XA transaction once it is prepared | Refused without `--assume no-xa` |
| A row that a foreign key deleted was never released | InnoDB does not log that | Refused without `--assume no-cascades` |
| A key of 2^63 or more was negative | The connector's default | The recipe |
| A `boolean` was a gap | It is a `tinyint(1)` | The recipe has Debezium's converter |
| A quiet database gave 3 heartbeats in 113 s | The connector runs its query only after an event of the log | The database's own scheduler writes them |

The server's own heartbeats would also wake the connector, but their interval is 0.8 of the time after which it reconnects, so at 200 ms any pause would cut its connection. That was read, and not tried.

**Test.** `RowChangeTest` and `PartitionTest` for the refusals. The recipe was run with the real programs: see [the decision](../debezium.md#what-a-log-cannot-show). The suite has no MySQL.

**Cost.** A command for these databases stops until it is told the facts. Heartbeats come once a second, so `--max-delay` is 3 s.
