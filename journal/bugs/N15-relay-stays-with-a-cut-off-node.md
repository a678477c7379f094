# N15: the agent never left a node that was cut off from the others

State: fixed

**Found by** a tester of the clients, a model, on real processes in network namespaces.

**How it showed.** Every new Python or Node process was watched only after 1.5 s, so its first events were late. The error of every event grew by 1.25 ms a second, and
after 13 minutes the whole host was a `clock` gap.

**Cause.** A node that is cut off still tells the time, so the client that reads it never moved on. Each new log started on that client's node, and waited out a timeout there.

**Fix.** That client moves on when a node's error is over 3 ms and growing, and when any log has had to leave its node. Having the node answer 503 was the other choice. But a
cluster without a controller must go on taking events, and then every node would have refused.

**Test.** `RelayCallsTest`. `kafka` shares the code.

**Cost.** While no node has a leader's time, relays go round the nodes.
