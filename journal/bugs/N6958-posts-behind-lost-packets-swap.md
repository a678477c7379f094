# N6958: posts without times waited behind lost packets, and gave false violations

State: open

**Found by** a tester, which is a model, at a63be05f, with seed 990022 of the short faults of posts. CI shared its cores at first. Seed 982002 had passed at b67779f6.

**How it showed.** What two clients sent to one node was dropped for 1.8 s. Each had a post on its way there, gave up after 2.0 s, and sent its backlog.
One had the events that open orders, and the other those that settle them, 1.5 s later. Three of those orders were violations, which were not withdrawn.

**Cause.** Not traced. The times fit settlements that arrived just before their openings, with no `delayed` gap for that moment.
[The limits](../../docs/limits.md) allow a false violation from a client's delay, but the scenario does not excuse one this short.

**Left.** All of it.
