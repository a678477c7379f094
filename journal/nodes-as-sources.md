# Nodes as sources of posted types

This revises [leases and the watermark](post-leases.md).

## The problem

Posts without times still gave false violations, and the mechanism did not scale.

| | |
|---|---|
| [N4081](bugs/N4081-post-to-a-node-that-was-long-cut-off.md) | A silent node without a lease was forgotten 15 s after it was marked down |
| [N5000](bugs/N5000-events-behind-a-slow-answer.md) | Only part of a post's time in its node was counted |
| [N5001](bugs/N5001-poster-cut-off-from-every-node.md) | A client that reached no node was not noticed |
| [N4082](bugs/N4082-new-node-withdraws-all-the-past.md) | A node's own dating of its absence could reach back to 1970 |
| [N1521](bugs/N1521-every-node-reports-to-each-lane.md) | Every lane asked every node, and each logged its own copy of every gap |

A review proposed to make the receiving node an ordinary source: its failure a silent source, a refusal a drop. It expected that to replace most of 1,968 lines.

## What of that is sound

These were weighed by reasoning. Only the last was built.

| Way | Outcome |
|---|---|
| The node logs its posts in its own lane, as an emitter does | A retry at another node counts twice. A receipt and its events must be in one entry, so numbered and keyed posts need their source's lane |
| The post goes to its source's lane, and only the node's lane waits for the node | The first lane has then often passed the post's arrival. If it logs the post later, with a wider bound, a shard may see the node's lane move on before it sees the post. So every lane that takes posts must hold its own frontier |
| A refusal is a drop with keys | A client that waits keeps other events back, which the node never sees ([W9](bugs/W9-prompt-retry-is-blamed.md)). The gap can have no keys, and must leave time for retries |
| A node's silence is a source's open gap | Retried events have moved in time, and the engine can allow for that only in a gap that has an end |
| Any hiccup is a gap at once, with no suspicion first | It would delete a third of `PostTrouble`. But a slow first `curl` would leave a rule without timers in doubt for good |
| No leases: any unclean end is a lasting gap | Killing a node that no client uses would blind the posted types, though its host proves it dead |
| **One lane watches the nodes by a source's rules, and the others follow its watermark** | Chosen |

## The design

- A node promises how far it has passed its posts on. The promise waits until each answer is written, and for a client's connection that has stopped answering.
- The first lane runs `NodeWatch`. Silence is not death, so any silent node is a gap until it returns, leaves or is dismissed. A lease now decides only whether a process's proven death is a gap too.
- The other lanes ask it for the watermark, and send their posted types along, so that its gaps cover those. A lane that gets no answer for 5 s logs a gap of its own and goes on.
- Each report has the time of the node's last post, so the first lane knows that posts are coming in any lane. It tells the others with the watermark ([N5600](bugs/N5600-short-pause-withdraws-later.md)).
- A node no longer saves the posts that it kept out. If its process ends before they are logged, the gap from its last promise covers them. A process that was never ready still saves them, since no lane waited for it.

The hop hides in the 0.6 s by which the watermark already trailed the clock: a promise is at most 0.5 s old when a following lane uses it. Below level 3 every founding lane runs the watch, with the same code.

| Who gathers the reports | Questions a second, with N nodes and L lanes |
|---|---|
| Every lane, as before | 2.5 N L, and more for leases |
| Each lane for its share of the nodes, and all lanes tell one another | 5 (N + L²), which gains little with 128 lanes |
| **The first lane** | 5 (N + L). Every rule waits for that lane anyway, so it is no new point of failure |

## What it cost

The hoped-for deletion did not come. The file of kept-out posts, the second pace of questions and the [claims of keys](bugs/L6-keys-and-names-fill-lanes.md) went. The following lanes and the probes of clients came. `PostTrouble` and `RefusedPosts` stay, for the reasons in the first table.

A node that is lost with its host blinds the posted types until it is drained.

## Runs on real processes

A checker that is not in this repository ran each of these once, on four cores.

| Scenario | Build | Result |
|---|---|---|
| A client is cut off for 22 s | 0.3.0 | 30 false violations, in a tester's run |
| | This, twice | None |
| Starved nodes are killed | 0.3.0, on a quieter machine | It passed, so N5000 did not show again |
| The same, at a load of 100 on 32 cores | 0.3.0 | It failed: an application's buffer overflowed. A `delayed` gap also withdrew a violation |
| | This, twice | Both failed by that overflow. Neither had a false or withdrawn violation |

One of those two lost 1.7 million events and took over 90 s to recover. 527 violations of emitters' rules then had no verdict. Suspects are sampled after such a loss, which probably explains them, but that was not shown.
