# N1570: thousands of sources that start together on half a core do not all connect

State: open

**Found by** a model that ran the reproduction of [W1](W1-bystanders-of-a-failover.md). Its `bench` starts 7,900 sources with TLS, each with its own sender, in two processes. Three nodes have one core each.

| Cores for both processes | Connections opened | Result, of one run each |
|---|---|---|
| One | 234,000 in 120 s | `bench` gave up: "not every source could connect: the cluster has not answered yet" |
| One, with the change below. Another test shared the cores for its first 45 s | 85,000 in 100 s, and still 1,300 a second | Stopped before all had connected. The script had killed a node after about 40 s |
| Three | 35,500 in 35 s, and then no more | Passed, with no event refused and no verdict inconclusive |

**Likely cause,** from reading. A source first asks a node for the directory, and those connections do not pass `HandshakeGate`. So every source's handshake queues at once, and after 0.4 s each asks a second node, and then a third.
A question is given up after 15 s. Once the queue is longer than that, handshakes are thrown away unfinished. The connections were not counted by kind, so standby connections may have a part.

**Tried, and not kept** (commit 9fe0fdcd). `DirectoryWatch` did not count the time that a question waited for its own process's arithmetic. Sources then logged "the node closed the connection", and dialled again.

**Not tried.** A gate for directory connections. It needs care, since a silent node would keep its turns, and the questions behind them must still go to another node.

**Test.** None. It needs real handshakes on too little CPU.
