# A benchmark whose sources are strangers to each other

## The problem

`bench` gave each source a connection and a spool, but the 8,000 sources of a load process shared one `Sender`. So they asked for the
directory once between them, took turns at handshakes, and shared every reading of the clock. Real sources are processes of their own. With a
sender each, 400 sources made 3,644 connections in a failover and not 419, and alerts were 9 s late and not 5.7.

## Options

| Option | |
|---|---|
| A process for each source | 40,000 JVMs do not fit |
| A directory for each source, and a shared clock | It would have kept the old cost figures, and hidden the cost below |
| **A sender for each source, on the process's one thread** | Kept. Its frame buffer moved to the thread, the thread no longer looks at every sender's signal in each turn, and each has its own gate for handshakes |

A load process now holds 4,000 sources, since each may have several sockets in a failover, and starts 200 at a time.

## What it had hidden

An event is sent only after a reading of the clock that follows it. Shared, one reading serves thousands of sources. Alone, each source
asks before each frame, which is a read and a write more for the node. `--rate 200000 --sources 4000` on two nodes, with nodes and load on
four cores, one run each:

| Senders | Server CPU-s per million | The load's | Median clock bound | Alert p99 |
|---|---|---|---|---|
| One, as before (`--profile shared-sender`) | 6.5 | 3.5 | 0.6 ms | 822 ms |
| One for each source | 7.9 | 4.7 | 2.7 ms | 839 ms |

So figures from before this change compare only with `shared-sender`. Part of the wider bound is the generator's own: 40 sources tick at once on one thread, and read
their answers after all have asked.

## Churn, with every verdict checked

Killing a JVM every 2 s would cost half a core, and its sources would not be the fleet's. So a source dies inside the load process: its platform
stops running its work, and the process's usual sender adopts the spool. `stragglers` still kills a real process.

A lost host's last events may or may not have been accepted, so their stories have no one right verdict. For a second before it dies, its sources note the keys
of their events. Those past the last acknowledgement excuse a missing alert, or a suspect that nobody planted. Nothing else does. A run
of 50 s at 20,000 events/s lost 88 events, and 26% of its planted violations were suspects: a lost source of `hold` casts doubt on all holds for 30 s,
unless they are minted later.

## No tags

A player dates all its events from one clock, so the stamped order is the true one. With a clock for each source, a late player could stamp a capture before its
hold, and the timeout that follows would be a suspect that nobody planned. Promises come from another thread, which takes the same lock as an emit, so none passes an event that is being written.

The first run had one suspect among 4,690: the player was 500 ms late, and played two steps back to back. A story now knows when that has happened.
