# N220: after a voter's partition healed, its troubles went on firing in Alertmanager

State: fixed

**Found by** a model that followed the runbooks on real processes. The fix of [N117](N117-ended-trouble-fires-on.md) had missed it.

**How it showed.** A voter was cut off for 40 s, and still reached Alertmanager. After healing, 10 to 12 alerts fired on for 5 minutes. One advised an override of two healthy nodes.

**Cause.** The others had taken its vote meanwhile. Its first map after healing therefore stopped its courier, which never told of the ends. The leader had never known those troubles.

**Fix.** A node that has reported for want of a leader goes on watching, so that it can tell of their ends. [N351](N351-webhook-left-with-no-troubles.md) and [N356](N356-drained-stand-in-leaves-troubles.md) changed how. An empty list on stopping was the tester's idea. It would have told a webhook that all is well, whenever a node loses its vote during real troubles.

**Test.** `CouriersTest` checks only who serves a destination. The partition itself is in the tester's script, which passes.

**Cost.** Such a node surveys the cluster every 5 s until it restarts. Every node now reads the destinations at each new map.
