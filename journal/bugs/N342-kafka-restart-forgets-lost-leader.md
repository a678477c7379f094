# N342: a `kafka` command that started after a leader was lost did not wait for its producers

State: fixed

**Found by** a model that tested the clients and connectors with two real brokers.

**How it showed.** A partition's leader froze, and the command was restarted 14 s later. That gave 58 false violations, which were withdrawn, and 63 records that were refused as late. With no restart there was no verdict.

**Cause.** The wait of [V9](V9-kafka-promises-too-much.md) for producers that still call the old leader lived only in the command's memory.

**Fix.** The bookmark that the cluster keeps with a partition's position also has the last leader that was seen, and whether that wait is on (`Bookmark`). A command that finds it on starts it again. So does one that finds another leader, since nobody saw whether the old one handed over.

**Tests.** `PartitionProgressTest.aNewRelayGoesOnWaitingForALostLeadersProducers` and the two after it, and the tester's script.

**Cost.** Alerts are 35 s late for five and a half minutes after such a start, even if the leader changed in good order while no command was reading. The bookmark's upper 32 bits were unused.
