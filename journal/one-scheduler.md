# One rule for a shard's CPU

## The problem

Eight classes decided who got a node's cores, each for the miss that had prompted it. Together they stopped helping just when it mattered: once alerts were 5 s late, trailing twins no longer gave way, and took half of the shards' CPU.
[Catching up](catching-up.md) has the measurements.

## The rule

A copy that alerts wait for *leads*, as one that [scouts](stragglers.md#the-scout-leads) does. All other work is *spare*: a trailing twin, a new copy, a checkpoint, and reading the log for a twin.
While a leading copy has a backlog and less than a core, spare work on its node gets a sixteenth of the time. A busy twin whose leader is 3 s late [pauses altogether](pausing-twins.md).

| Question | Class | It replaces |
|---|---|---|
| Is this node short of CPU? | `CpuPriority` | Itself, less the claims of only copies |
| Does this copy lead? | `Lead` | `Rank`, and its third role |
| When is its next turn? | `TurnSchedule` | `TurnPace`. It decides as a turn is due and not as the last one ends, so a resting twin takes over within a second |
| Which rules go in that turn? | `RuleTurns` | `StormTurns` and `Storms` |
| Is there memory for a large pass? | `SharedRoom` | `LargeWindows`, a static semaphore that blocked the thread |

`Storms` shortened a rule's steps by counting its verdicts. The engine already interrupts a rule by counting steps, a verdict being eight, and stops any rule whose verdicts overflow. So it went, with no replacement.

There are three exceptions, and each has a reason that is not speed.

| Exception | Why |
|---|---|
| A twin that trails by three minutes, or while disks are low, is not spare | A failover waits for it, and the lanes keep their logs for it |
| After 30 s of lateness a new copy is not spare, and its donor rests a third of the time | Otherwise a lost twin never comes back in an overload |
| A late copy leaves its thread to the pieces that fetch from it, and late pieces do not rest | Only they can end its overload. While they did rest, one split from a cold start took 73 s |

## Weighed

| Option | Why not |
|---|---|
| Two pools of threads, the spare one at the lowest priority | Exact, and needs no estimate. But a starved thread may hold the clock's lock or delay a safepoint, and the lanes then wait for it. Reasoned, not built |
| As many turns at a time as there are cores | Lanes, compilers and collectors take a third to a half of the cores, and a count of turns does not see them |
| Rank the leading copies by their lag | They share a cursor, so those that are ahead soon have no input |
| The old limit of 60 s behind the clock for giving way | After a stall of 60 s every twin is beyond it from the start |

## What stays

- `AlternateTicks` makes passes longer while all is calm, and `RuleShares` finds rules to suspend. Neither rations CPU.
- `CpuPriority` keeps its name, since the list of released shapes has it in a message that never leaves its node.
- A turn cannot pause inside a pass, nor in [a few kinds of work on doubt](bugs/N1361-doubt-takes-no-turns.md).
- The simulator's work takes no time, so no copy rests there. The rule has unit tests, and was watched on real nodes.

## Nothing moves in a catch-up

`CatchUpWatch` tells the balancer to wait for 15 s after alerts become late, and then for as long as the lag would be gone in two minutes. It then does the same for the twins. Repairs, drains and the cut of a range that fills its thread go on.
A plain "nothing moves while late" was not built: the remedy for an overload is to add nodes, and they would never get work.

A backlog is routed at several times the load's rate. The lanes' samples made that look like a jump, and tripled the forecast of demand. They are now capped at the last prompt rate while a lane routes a backlog.
Lanes looked busier in the same way. After a pause of 60 s, 8 became 15, and thousands of sources a second moved in the middle of the catch-up. A lane now divides its cost by the event time that it took in, and no source is moved in a catch-up.
