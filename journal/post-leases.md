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

## Bounds and gaps in detail

An event without a time has an error bound, which runs from the last moment at which the node knows that the post had not arrived to the moment when it read it, plus the node's clock error. So a pause of the node widens the bound, also during an upload or its TLS handshake. Time on the network, a slow upload and up to one tick of the node's kernel, 1 to 10 ms, are not in the bound. The 200 waits until the post's time has passed: a few clock errors, or up to 1 s if `after` was ahead.

A type is a *posted type* for 7 days after such a post of it, or of a type that shares a rule with it. A node holds a *lease* for 10 minutes after
its last such post. Rules on posted types wait for the holders to pass their posts on, which adds up to 0.3 s to an alert. Other nodes delay nothing.

A type's very first post cannot be waited for. If its bound reaches back to events that were judged, it is accepted and also counts as a
[late event](../docs/reference/gaps.md#withdrawal). A node keeps posts in its first 3 s, until it is ready.

| Trouble | The gap starts at |
|---|---|
| A post gets a 429 or a 503, or waits in a node until its time has been judged or for over 1 s before it is read | Its arrival. A node that was cut off tells of that when it returns, even if it has restarted meanwhile |
| A holder of a lease restarts, leaves, or is silent for 5 s | The node's last word |
| An answer takes over 1 s, and another post follows | The slow post's arrival |
| Any node is silent for 1.2 s, or a lane's failover takes over 1 s. Some post arrives meanwhile, or in the time for retries | The node's or the lane's last word |

The gap outlasts the trouble by the *time for retries*: as long again, from 2 to 15 s, or 15 s if a process is gone. It is reported in pieces of up to 17 s.
A silent holder may be cut off together with its clients, so its gap goes on until it returns, you drain it, or you run `gaps dismiss --all`. `status` names that node.
A node without a lease makes no gap when it is told to stop, or when its process ends and its host refuses connections. If it falls silent while posts are coming, failures since its last word are suspects from the start.
If the next post comes only after the silence was noticed, or the node later tells of posts that it kept out, the gap [withdraws](../docs/reference/gaps.md#withdrawal) the violations that it could have averted.

An event's gap is at its own time if that and its keys can be read, and in its source's order. It [races](../docs/reference/semantics.md#races) as a dropped event does. Otherwise it is at the post's arrival, reaches back by any `max_delay_ms`, and lasts up to 1 s longer if a tag may have moved it.
For a source with its own times it is from its last promise until 1 s after the arrival. A refused post that may be a retry also makes a `delayed` gap, as an accepted one does.

All sources share one set of keys. Each key is claimed in a lane that the key chooses, which keeps its last 131,072 claims. A post waits 0.3 s at most for that,
and a retry does not depend on it. But if that lane was silent or applied backpressure, a key that is used again under another first `source` gets 200 and is applied.

A lane keeps the refused lines of each source's last such post, for some 10,000 sources, or fewer if the lines are scattered. A source with promises that has closed is opened again only by new events, or by a promise that is over 1 s later than the close. One whose first post gets a 429 is waited for from then on.

A time from the future moves no other event. Its own event is a gap, between its source's events or promise before and after it. If those are over 1 s apart, the gap is for its whole type.

## Since

[N2410](bugs/N2410-posts-without-times-during-fault.md) has lanes wait for every node for as long as a type counts as posted, and dates a post from its first byte again. [N2415](bugs/N2415-refused-posts-and-planned-restarts.md) ends a lease at a planned stop.
[Nodes as sources](nodes-as-sources.md) makes every node's silence a lasting gap, and has one lane gather the reports.
