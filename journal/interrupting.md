# Letting other alerts pass a storm

## The problem

[The first work on storms](storms.md) left three places where a lone alert waited for all of a storm: the shard's turn, the link to the verdict
log, and the subscriber's place in the log. `bench --profile fanout` hides most of that, since a storm delays few of a run's alerts.
[`storms/Overtake.java`](storms/Overtake.java) fails another rule every 10 ms during a storm, and times both at the output of
`alerts --follow`.

## Measured

Three nodes on 5 cores of a busy machine, and the client on 2. Each figure is one run. The slow network is a loopback device, limited
with `tbf` to 400 Mbit/s for all hops together.

| The storm's last alert / the longest other alert | Before | Pages of 1 MiB | Final, with pages of 4 MiB |
|---|---|---|---|
| 500,000 from an event | 1.4 / 1.3 s | 1.7, 1.8 / 0.9 s | 1.5 / 0.9 s |
| 5M at one deadline | 22.9 / 8.5 s | 7.2 / 1.0 s | 6.2 / 1.1 s |
| 500,000 to a reader of 100,000 lines a second | 5.8 / 5.1 s | 5.8 / 1.1 s | 5.5 / 2.3 s |
| 500,000 on the slow network, twice | 3.7, 4.0 / 2.9, 2.9 s | 3.9, 3.7 / 1.4, 1.4 s | 3.7, 3.8 / 2.1, 2.4 s |

With no storm an alert takes about 0.65 s. In `bench --rate 500000 --sources 1000 --seconds 30 --profile fanout`, the storm's p99 was 2.3, 1.6 and
1.7 s before and 1.7 s twice in the end. The other alerts' p99 was 1.6, 1.0 and 0.9 s before and 1.1 and 1.0 s in the end, which shows no gain.
Without a storm, CPU-s per million were 3.4 and 3.4 before, and 3.3 and 4.3 after, on a machine whose load varied between 35 and 55.

Each of the three nodes was killed in turn in the middle of a storm of 2M. A follower had each ID once and the same IDs as a listing, and other
alerts took at most 2.0, 2.0 and 3.3 s.

## On the shard

| Option | |
|---|---|
| Step the rows at once, and make the verdicts later | Not built. Stepping 5M children is a second by itself |
| Stop the rule's cut just before the storm | Not built. It serves deadlines, but nobody knows that an event is a storm before it is matched |
| Let the inbox give the window again | Not built. Events and notices at the storm's instant would have to be told apart from those already applied |
| The engine keeps the rest of the rule's window | Chosen |

Timers need no saved place: a row that is stepped leaves its group, which stays due. A parent's event keeps its list of children, and no row of that
rule is moved until it ends. The cut stays behind the rows meanwhile, so nothing that trusts the cut may look: a checkpoint, a donation, the scout. We
first meant a checkpoint to finish the storm by force. That would put a whole storm on the heap just when the log is away, so it waits.

**Wrong guess: an event reaches a rule once.** With `on e(a = other)` beside `on e` it has two routes, and going on from the event applied the first
again. The property tests, whose engines are now interrupted every few steps, hung on it. The simulator's storms are too small to be interrupted, so 400
seeds were run once with four steps a turn.

## In the log

Interrupting alone left 5M verdicts at 21.5 s. All of them have one time, so each batch searched every earlier run, and read most from disk. A Bloom
filter would not do: at 1% false matches, a batch of 3,000 still searches every run. A table of 24 bits of each ID with its run's number
held 6M IDs on a node of 6 GiB. [An index ordered by time](verdict-log.md) has since replaced both it and the search of runs.

Small batches take the logs' link, and not the one that holds their node's 6 MiB of storm. On the slow network that gave 1.4 s, against 1.5 and 1.8.

## To the subscriber

Pacing a storm to its readers would let the slowest of them hold up the log. A cursor for each rule has no bound. So a reader may keep a second
number, up to which it has had the small batches. Readers that do not ask see no change.

Pages of 1 MiB served slow readers best, but took the benchmark's storm from 1.7 s to 2.1 s, twice each.

## Left

- A page should be sized by how fast its reader is, which would give the better figure of both columns.
- On a slow network the storm itself takes as long as before. Its 43 MB cross it once from each twin, once to the backup, and up to twice for each
  subscriber. Keys are stored as text, and could be packed.
- A rule is not interrupted while the scout is ahead of it, and a change of rules finishes a storm in one turn.
- The storming rule's own later alerts wait for it.
