# N1570: thousands of sources that start together on half a core do not all connect

State: fixed

**Found by** a model that ran the reproduction of [W1](W1-bystanders-of-a-failover.md). Its `bench` starts 7,900 sources with TLS, each with its own sender, in two processes. Three nodes have one core each.

| Cores for both processes | Connections opened | Result, of one run each |
|---|---|---|
| One | 234,000 in 120 s | `bench` gave up: "not every source could connect: the cluster has not answered yet" |
| One, with the first wrong guess below. Another test shared the cores for its first 45 s | 85,000 in 100 s, and still 1,300 a second | Stopped before all had connected. The script had killed a node after about 40 s |
| Three | 35,500 in 35 s, and then no more | Passed, with no event refused and no verdict inconclusive |

**Cause.** It was in `bench`. It lets 200 sources connect at once, but a turn ended after 2 s even if its source had not connected. So each process started 100 a second, whatever it could finish.
Once the queue of handshakes was longer than the 15 s after which a question is given up, all were thrown away unfinished. An application cannot do this to itself, since its emitters share one sender.

**Fix.** A turn lasts until its source has connected (`StartingSources`). If none connects for a minute, `bench` ends with the same message as before.

**Wrong guesses.** Both blamed the emitter, and neither was kept.

| Tried | Result |
|---|---|
| `DirectoryWatch` did not count the time that a question waited for its own process's arithmetic (commit 9fe0fdcd) | Sources logged "the node closed the connection", and dialled again |
| First questions for the directory passed `HandshakeGate` (commit 4d9db1d5) | 240,000 connections, and `bench` gave up. Each of its sources has a gate of its own, as a process would |

**Test.** `StartingSourcesTest` checks the new limit. The case itself takes minutes, and was run by hand, with one core for both processes. Before the fix `bench` gave up after 207,000 connections.
After it, all 7,900 sources connected within two minutes, by 42,000 connections, and the run passed.

**Cost.** `bench` gives up if 200 sources of one process cannot connect, without starting the rest.
