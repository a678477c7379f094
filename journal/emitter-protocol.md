# The emitter's protocol, clock and spools

Figures are single runs on a busy 32-core machine, over loopback.

## Noticing silence without more frames

A paused node closes no socket, and a source must find the new primary within 2 s. Frames are what cost: 10,000 idle
sources, at four frames a second, take 0.72 of a core in the sender, and 250,000 events a second add 0.09.

| Option | Frames a second, both ways | Why not |
|---|---|---|
| Acknowledge every frame | 8 | 60% more frames |
| One probe for all of a process's sources | About 4 | Helps only load generators. A real host has one source |
| Ask for an acknowledgement once a second | 5 | Kept |

An overdue answer makes the emitter poll other nodes, and does not make it reconnect, so a slow lane gets no storm of
connections. The worst case is 1.5 s to notice, which overlaps the cluster's own failover. Twelve sources on TLS had
flushed 1.1 s after a node was killed.

Two waits in that were only ticks: an answer was looked at 500 ms after it was asked for and not 400, and a new primary
was followed at the next frame. Both are now exact, which takes up to 350 ms off. With TLS and 7,000 sources on four local
nodes, pausing each in turn, the longest wait of a flushing source was 1.1 to 1.2 s, and the latest alert 2.6 s. With 5,000
sources on one lane and a busy machine they were 1.5 s and 3.1 s. Killing nodes, twice the leader, with nodes and load on
four cores, gave 1.1 to 1.4 s, and alerts at 3.3 to 4.2 s, probably because both ends of every handshake shared those cores.

TLS then broke the target on real machines, with 4,000 handshakes on the sender's one thread. Their arithmetic moved to
helper threads: 2,000 warm connections went from 3.2 s to 1.0 s, and the sender's share from 2.6 to 0.4 CPU-seconds. The
process's CPU did not fall. A source keeps its ticket across nodes, which pays only if nodes share ticket keys.

Replacing any connection that had been silent for 4 to 8 s was a mistake. At 40,000 sources on small machines, a starved
node was handed the same handshakes again and again, which helped to keep it starved. An accepted connection now gets 12
to 24 s, doubling, and a process has 64 handshakes under way with a node at most. The price: after a short partition a
source waits for TCP's own retransmission, which can take as long again as the partition did.

A refusal is final and could be lost with its connection, after which the next acknowledgement would pass for acceptance.
So acknowledgements carry the number refused so far.

## The clock

Each round trip bounds the offset to cluster time on both sides. The offset moves only when a new interval excludes it,
and only to the nearest end, so slow round trips need no filter. Eight processes on one host, which share a monotonic
clock and so show the true error, were 980 µs apart on connecting, 280 µs after 2 s and 195 µs from 5 s on. With drift the
error tends to one network hop.

A process born while the cluster is down has no cluster time. Its wall clock was the obvious stand-in, and is wrong in both
directions: ahead, its tags are refused; behind, its events must be dated early to stay below the tags that it gave out,
which can raise a false alert. So it stamps with the monotonic clock and converts at the first contact. Its tags say "2 ms
after your now". That orders cause and effect only while clocks agree within 2 ms plus the message's travel.

## Keys

A key is packed once, in `emit`, and every later stage compares bytes. That needs exactly one form for each key, so the
lane refuses any other. UUIDs take 17 bytes, not 37. A six-bit form was added for IDs such as `acct_` and 14 letters, at 16
bytes and not 20. Digits have no form of their own: as hex they cost at most two bytes more, and each form must be checked
against all the others.

## Spools

One lock covers a process's folder, and not one each spool. A mapping needs no open file, so a source costs one descriptor,
and an adopter looks at one process and not at thousands of files.

What was wrong at first:

- A spool from another boot promised up to its last *sent* event, so its gap began after events that had never arrived. The
  simulator found the false violation. Such a spool now promises nothing.
- An adopter mapped every dead spool to learn its cluster. A few killed benchmarks would have used up the process's
  mappings. It now reads 64 bytes first.
- Nothing kept a spool from growing into a full file system, where the fault comes in the application's thread. Growth is
  now limited to a share of what is free. That narrows the window and does not close it; reserving every page up front
  would, at 32 MiB for each idle source.

Shutdown hooks run at the same time, so ours can close a source just before the application's own hook emits a capture.
That would be a lost event behind a clean close. No API orders hooks, so such an event opens a new incarnation and waits.
