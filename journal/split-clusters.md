# A lane on the small side of a split

## The problem

The fault check on five real machines cut two of them off from the other three, and from the clients, for 12 s. A source that started 3 s into
the cut had all of its 101 events refused as late afterwards, and 130 true violations came out as `inconclusive`. A late `capture` could as well
have made a false one.

A lane knew an outage by one sign only: it could not commit. Three lanes had both copies on the small side, so they went on committing, and their
frontiers ran on for every type that no source of theirs had declared. After 30 s they would also have called their own sources silent.

Over 100,000 simulated seeds had not shown it. Their splits are of nodes, and applications still reach both sides. The local fault check cuts off one node.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A new emitter that gets no welcome tries another lane | Its first events are late there too, after 300 ms. And the lane would still blame its old sources |
| Hold the frontier when all of a lane's sources fall silent | One straggler on a lane of its own would stop every rule. A lane with no source has no such sign |
| Keep the frontier close to what the shards have done | It must lead by about a second to keep them fed, and sources born in that second are still late |
| Stop when the node loses the leader's pulse | That is noticed after seconds, by when the frontier has passed |
| **Never pass the time at which most voters last answered** | Chosen |

The frontier already stays 300 ms behind the clock, and the voters are asked every 200 ms, so this costs no latency. Time without a majority also counts as
an outage, which stops the clock of silence and waits for newcomers afterwards. Posts without times had needed the same roll call, so the two share it.

## What it costs

- A lane whose two copies are most of the voters asks nobody, which is every lane of a cluster of three. Any other sends and gets up to 25 messages a second each way. At 96
  simulated nodes these are about 7% of all messages.
- With most voters down, alerts now wait. Events are still accepted.
- A client that can reach only the small side is cut off from the cluster, and is not waited for until its first contact with a lane.

`OutagesTest` has the case, and fails without the change. The simulator's random faults still do not take applications along in a split.
