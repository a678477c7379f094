# N6957: a source that connected beside a slow link was turned away, and then was late

State: open

**Found by** a tester, which is a model, at a63be05f: `verification/faultcheck/run local --seed 990004 --part 1 --rate 2000 --sources 8`, on four cores of its own.

**How it showed.** Seven seconds after one node's link was slowed to 2 Mbit/s, a source that reconnects every second was told that the cluster was not ready for new sources.
It emits without waiting to be watched. The cluster then refused 21 of its events as late, and reported that gap. Of its later counts, 10 said "counted ?" and 121 were suspects. The check named no false alert.

**Cause.** Not traced. Nobody can wait for a source before its first contact, but this one had reached a node, and the delay was the cluster's own.

**Left.** All of it.
