# Bridges

A bridge relays events that happened elsewhere. When one was redeployed, rules took its close for the end of those events: see [W16](bugs/W16-redeployed-bridge.md).
The options below were weighed on paper, and only the chosen ones were built.

## A pause is a source that stays open

The lane logs one flag, and otherwise treats the source as one that has gone quiet. So the wait, the gap after it, retirement and failover needed nothing new.

| Option | Why not |
|---|---|
| Keep one incarnation across processes, as a Kafka partition does | The bridge would have to store its numbers with its position. Two processes that overlap would collide |
| Close, and hold the types for a fixed time | A quick restart would still cost the whole time, and a slow one would leave no gap |

## The successor must be in the same lane

Only the lane of the paused source has held its frontier. Any other has gone on, and would refuse the backlog. Posts already went to the lane that their source's name
chooses, but an emitter picked one at random, and was moved for load.

| Option | Why not |
|---|---|
| Tell the old lane that a successor has come | That ends the wait, but the backlog is still late in the new lane |
| Hold every lane at a pause | A bridge that was 6 s behind is already late in the others |
| The emitter hashes its name | It does not know which lanes are the first ones, and would need the nodes' hash function |
| **The lane answers a bridge's hello with a `Move`** | Chosen. It costs one more connection at the start, and Java and HTTP can succeed each other |

A bridge is therefore never shed. This also replaced the emitter's own way of putting a bridge's second source in its lane.

`send` also gives its own times, from thousands of emitters whose events do stop with it. So a hello states its kind of source, and `send` stays plain.

## Who succeeds whom

The first idea was that a new source ends the paused ones of its name. But a rolling deployment starts the new process first, and an adopter may report a pause after the
successor's hello. The second was that the newer of two ends the older, which leaves a new process that failed and was rolled back paused for ever. The rule is now that any
bridge of that name which is heard after the pause ends it. The price is that bridges which run side by side need different names.

A source that has only fallen silent is not ended. It may be alive and cut off, or have died with events that its successor will not relay.

## What the successor inherits

**The promise.** A new source that has made none is taken to promise its floor, the latest frontier of its types. With one more type than its predecessor that is the present, and
the hold would be lost. So it starts from the least promise of its name.

**The gap.** Ending the old gap once the successor has caught up looks simpler. But a mass loss of late events names its own source's open gap, so that this is not found
empty. The successor's would name none, and the violations that the old gap held back would be reported. So the gap changes hands, and shards see one source that returned.
If the successor has sent records before it learns of such a gap, that ends with its contents unknown. A successor whose first post is refused has no source yet. The first form then
started that post's gap at the frontier, and found the pause empty. The paused source now stands in for it.

## Types that a bridge did not declare

An HTTP source without `types` was always waited for on all. A Java bridge now is too, if it declares none or says `mayRelayAnyType()`. That is not the default, since a source
may delay only the rules that use the types which it declared. Also waiting on the types that share a rule with those would keep the scout from reporting a
hold that is never settled while only a source of holds is overdue.
