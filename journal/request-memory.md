# Memory for requests and connections

## The problem

Three nodes with `--memory 1g` have heaps of 256 MB. Eight clients that each posted 3.9 MB in a loop ended one with
`OutOfMemoryError`. Each path could hold 64 MiB of bodies, counted before parsing and whatever the heap, and each thread could hold
40 MiB for slow clients.

## Options

| Option | Against it |
|---|---|
| Lower the limit on a body | It breaks released clients, and bounds nothing when there are many |
| Reserve by `Content-Length` before reading | A client that sends only a head holds memory that nobody uses |
| One pool, and refuse whoever finds it full | Arriving bodies can fill it, so that none has room to be parsed |
| One budget, in a share for each stage | Chosen |

Where a client decides how long memory is held, the oldest holder gives way. Where the node decides, the newest request is refused.
[The shares](../docs/reference/exact/running.md#security-bounds-on-clients) are in the manual. Pipelined requests wait as bytes, and are not decoded ahead.

## Measured

Three such nodes and the clients shared two cores. All traffic went to one node, and a client waited 0.3 s after a 429.

| Clients | Result |
|---|---|
| 8 posting 3.9 MB, for 5 s | 13 accepted, 62 refused with 429 |
| 100 doing so | 37 accepted, 278 refused. The one full collection of these posts left 75 MB |
| 15,000 that stop inside a head of 3,000 lines | At most 44 MB after a collection |
| 3,000 that stop after 300 KB of a body | At most 109 MB |
| 3,000 emitters that stop after 300 KB of a frame | One full collection, which left 46 MB |
| 19,000 silent connections, or idle emitters | The node answered `/healthz` |
| 1,000 asking for `status`, for 4 s | 1,124 answered, 1,691 refused |

## What failed on the way

- **The emitters' bound was kept on paper only.** An evicted connection freed its buffer in a later task, and a loop reads thousands of
  sockets before it runs one. The 3,000 half frames ended the node. Buffers now go at once, and a loop carries out the evictions that
  other loops have chosen for it before it takes more.
- **Rules were charged like events.** A body with 3.7 MB of rules ended the node. 10,000 rules of 58 tokens need a heap of between 60
  and 80 MB to compile, and 10,000 of 20 tokens between 40 and 60 MB. So they are charged by tokens and blocks.
- **3,000 clients that pipelined requests and read nothing** kept `/healthz` from answering for 20 s, with the heap in bounds. We
  suspected the kernel's send buffers, and limited them to 128 KiB. The cause was not proved.

- **Five floods at once ended the node**: posts, readers, and half-sent heads, bodies and frames. A body's buffer doubled to just over
  4 MiB, and so took two regions of the heap that no bound counted. Bodies now stay in pieces, a frame's buffer stops at its length,
  and two bounds were halved. The same run then left the node up, and so did a second round on the same nodes.

With those floods but for the posts, one after another, `bench` at 20,000 events a second on such nodes had no false or missing alert.

## Left

The margin under five floods is thin: a full collection left up to 204 MB of 256, and `/healthz` once took over 20 s. In a heap dump most
large arrays were buffers of lanes and shards, which had grown to fit entries of 70,000 events or more.


Costs are estimates from a body's bytes, not measurements of allocation. The bounds on HTTP, emitters, links and shards each hold alone,
but their sum is more than the heap. TLS sessions live outside the heap, and only the limit on connections bounds them.

## The budgets

| Client | What happens |
|---|---|
| Sends bytes of no known protocol, or an emitter's frame over 1 MiB | It is closed |
| Does not say what it is within 30 s, or takes over 60 s for an HTTP request's body or for reading its answer | It is closed |
| Sends no further request for 620 s, which is longer than load balancers keep a connection | It is closed |
| Sends a request behind one whose answer it has yet to read, to a node that has lately had posts without times | Rules on events that are posted without times wait for it, for up to 3 s |
| Sends an HTTP head over 16 KiB, or too large a body | 400 or 413. The body of a refused request takes no memory |
| Opens many connections | A node takes one for each 16 KiB of heap, or 48 KiB with TLS, within its limit on open files. The last 2,000, or the last quarter, are kept for logs and peers, and 500 more from sources. Near that limit, each new connection closes the oldest that is neither an emitter's nor a peer's |
| Is an emitter that stops halfway, or does not read its replies | All such together hold a sixteenth of the heap, up to 128 MiB, and then the oldest is closed |
| Is a node that is slow to send or to read | Half-read messages hold an eighth of the heap, and then the oldest link is closed. Unsent ones, and those that wait to be handled, each hold a quarter, and then new ones are dropped. Nodes repeat what was lost |

HTTP has one budget, a sixteenth of the node's `--memory`. Every 429 has `Retry-After`, and has taken nothing.

| Share | Is for | With `--memory 1g` | When it is full |
|---|---|---|---|
| 1/8 | Connections that are idle or sending a head | 8 MiB | The oldest is closed |
| 1/4 | Bodies that are arriving, and answers unread after 2 s | 16 MiB | The oldest body gets a 429, or the oldest reader is closed |
| 3/8 | Requests in progress, at what they cost once parsed. One path may take three quarters | 24 MiB | 429 |
| 1/4 | Making answers | 16 MiB | The request waits 1 s, and then gets a 429 |

A request that costs more than its path may take runs alone, and so overdraws its share. One that costs more than the whole budget
gets a 413. With 1g that is a post of about 130,000 short events, or about 6,000 rules in one request.
