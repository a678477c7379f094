# Python and Node without an agent

## The problem

The agent is a JVM of 100 MB on each host, or in each pod. Where nobody had started one, events went nowhere ([W20](bugs/W20-no-agent.md)). Plain posts
were the only other way, and they have no promises.

## Options

These were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| The emitter starts an agent | It needs Java in the image, and dies with the pod all the same |
| Fall back to `SLICEWATCH_CLUSTER` when no agent answers | An agent that is only restarting would then share a source with its emitter. The two ways also differ in what a kill does, so the choice is the user's |
| Numbered posts to `/v1/events` | One wrong event refuses the whole post, a full buffer cannot be told as a stretch, and names follow the rules' `from` |
| A thread that relays the same files | It needs a writable folder, and most of the agent again in two languages |
| **A thread that relays a buffer in memory to `/v1/relay`** | Chosen. To the cluster it is an agent's log, so no node changed |

With one sender for a log, a batch is simply repeated until it is answered, and its end can travel with its last events.

**Time.** Each round collects the events, reads the cluster's clock, and sends. An event's bound is the envelope of the readings before and after it, with drift. That
is wider than the Java emitter's, which narrows each reading by the other, but it covers a suspension or a jump in five lines. Java's takes over 300.

**Node uses a worker thread.** On the event loop, a busy application would hold up every rule, a reading would be as wide as the loop's delay, and nothing
could be sent after `process.exit()`. The main thread can block on a worker.

**Exit.** Other exit handlers may emit after the source has closed. Each such event gets an incarnation that is opened, filled and closed before `emit` returns.

## What it costs

A killed process loses its buffer, and is a silent source until it is retired. So the agent stays the default.

## One run

Each client sent 5,000 events a second for 40 s, beside three nodes on four cores of a busy machine. The only node that they had been given was paused for 6 s, and
later another was killed and restarted. All 398,000 events were accepted once, and the verdicts were the 2,000 planted violations and nothing else. `emit` took 12 µs in Python and 5 µs in Node.

## Notes of sources that nobody has heard

An emitter that is not watched yet also leaves a note in the spool folder. Any other with the same `cluster`, `credentials` and folder, such as its parent or its successor, then speaks for it:

| While that other is answered by the cluster | It |
|---|---|
| The note is there | Keeps its own rules waiting |
| The note's process has ended and left no copy of its events, or the note has stayed for 20 s | Reports a `died` gap of the note's source and types, from its first event to 1.1 s after its last. That needs no retiring, and [withdraws](../docs/reference/gaps.md#withdrawal) violations that it could have averted |
| It closes, and is no child or worker | Waits 2 s at most for the note to go, and then reports that gap |

With an agent, the host's other sources are kept waiting, for up to 20 s, while the cluster has not yet heard of a new one.

## Speed with an agent

This is one run of 20 s, with both clients at 10,000 events a second each, and with the agent and three nodes on the same two cores of a busy machine.

| | |
|---|---|
| `emit`, by the wall clock | 13 µs in Python 3.11, and 7 µs in Node 20. Python has since gained two cheap system calls, and Node one |
| The agent | 0.15 of a core, and 120 MB |
| From a deadline to its alert | 0.4 to 0.9 s |
