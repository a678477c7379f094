# Leases, a watermark and one gap for posts without times

This replaces the wait for retries in [events over HTTP](http-events.md#retries).

## The problem

Every lane waited for every node for 7 days after one post without a time. After trouble it stood still until clients could have retried, made a gap if a post came, and later
narrowed that gap to a Bloom filter of the keys that had been posted. Models that tested it on real processes found:

| | |
|---|---|
| [W9](bugs/W9-prompt-retry-is-blamed.md), [W10](bugs/W10-post-beside-a-cut-off-node.md) | False violations that stood. Narrowing claims to know every retry, and missed those that came early or late |
| [W11](bugs/W11-accepted-post-called-late.md) | Accepted posts were called late at the end of a wait |
| [W14](bugs/W14-retry-without-a-key-counts-twice.md) | A repeat was a violation |
| [N30](bugs/N30-half-sent-post.md) | A half-sent post delayed other clients' alerts by 3 s |
| After one post, a node with no log was killed | Alerts were held for 20.3 and 20.8 s, against 0.5 s before the post |

## The design

- A post happens when it has arrived whole. Only a stall of the node dates it earlier.
- A node that has had such a post in the last 10 minutes holds a lease, which each lane logs. The posted types stay behind the holders' reports (`PostWatermark`).
- All trouble is one gap, for all posted types and all keys (`PostTrouble`). Nothing stands still for retries.
- A node keeps the stretch in which it turned posts away until each lane says that it is logged.

## Choices

Those with no numbers were weighed by reasoning.

| Question | Tried or weighed | Chosen |
|---|---|---|
| Is the loss of a node without a lease trouble? | No. But W9's own victim had never had a post. Always: then each idle node's loss blinds rules, a week after one `curl` | Only if a post arrives between its last word and the end of the time for retries. The gap then withdraws |
| How does a lane know that node's last word? | From when the map marks it down, less a constant that would have to cover an election | It asks once a second, each 0.4 s while any lease runs, and holders five to ten times a second |
| When is a holder a gap? | Built first: once its watermark is 1.5 s old. One slow post to a cold node would then be a gap by itself | A live holder is waited for. A silent one is a gap after 5 s, or after 1.2 s if posts are coming |
| How long is a lease? | Built first: a minute. Eight older test cases that harm a node without a lease got a violation where they had had a suspect, which shows what rare clients would get | 10 minutes. A longer one makes more idle nodes' losses lasting gaps |
| How does a node take a lease in time? | The frontier's own slack of 0.3 s, which a cold node can miss | The port tells of a post before it is parsed, and while any lease runs the watermark stays 0.6 s behind the clock. The scout sets out only at 1 s |
| One open gap for lasting trouble? | The engine treats every binding as unknown up to the end of a gap of moved events, so it needs that end | Pieces of up to 17 s that join. Each is reported |
| One aggregator of the nodes' reports? | It adds a hop and a failover of its own. A lane must hold its own frontier anyway, to log a post at its arrival | Each of the founding lanes, which alone take posts, asks for itself |
| A slow answer | A gap at once, which one slow first post would cause | A gap only if another post follows, since only then may a client have kept events back |

## Costs

- A gap concerns every key. A rule without timers stays in doubt after a restart under such posts, until `gaps dismiss`. That is what [V21](bugs/V21-delayed-gap-blinds-every-key.md) had tried to avoid.
- While a holder is down, its gap goes on, since dead and cut off look alike.
- Where posts are rare, the silence of a node without a lease becomes a gap only afterwards. Violations of that stretch are raised and then withdrawn, true ones too. See [N951](bugs/N951-an-idle-nodes-failure-withdraws.md).
- Alerts on posted types come up to 0.3 s later while a lease runs.
- With syncs of 800 ms, `SlowAnswersTest` now met backpressure, which its client did not expect. That is by chance: of twelve sync times from 720 to 950 ms, 8f41992a turned a post away at two, and this at three.
  That client was made to retry, but it was [no chance](bugs/N1081-slow-commits-stop-the-frontier.md), and it no longer does.
