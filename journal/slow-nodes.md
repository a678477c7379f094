# Which end of a bad link is at fault

## The problem

A primary that lost a fifth of its packets heard its backup badly, and evicted it, and then the next. Alerts were 10 to 14 s late for as long as that lasted. Two nodes alone
cannot tell which of them is at fault.

## The design

When a log's partner stumbles, both nodes ping each other and three bystanders every 100 ms. The faulty one finds most of its links late, and the sound one only one. The leader calls a node slow
when it admits so and a sound node agrees. Its logs then leave, and it keeps its shards, which have twins. Nothing is sent while all is well.

## Wrong guesses

| Guess | What happened |
|---|---|
| Count missed pings | One long pause misses many, and is a failover's business. Rounds in which late answers arrive are counted instead: a pause gives one, and loss gives many |
| A node that stalls sees its own pings late | It sends none while it stands still. It has to count its own late ticks |
| The verdict comes before the failover does | On real processes the lossy primary evicted its backup first, and the worst alert was 9.3 s late. A copy whose node hears nobody well now waits 3 s |
| Up to a third of the nodes may be slow, and one that has been well for 5 s makes room for the next | Eight nodes and their load on four crowded cores were each slow in turn. Logs moved over 100 times in 3 minutes, sources never caught up with their lanes, and 41,385 events were refused as late. Now nothing moves if another node has been slow in the last 30 s |

## A slow leader

A failover is decided in a second, but must be committed through the leader. If that is the lossy node, it takes three or four more. The simulator then showed alerts 7.8 s late, of which 3 s were the
lane's own: after an outage of over 4 s it held its frontier for 3 s, for sources born meanwhile, and after a shorter one for 0.5 s. Emitters do not slow down at a stroke, so the wait now grows with the
outage, from 0.5 s at 4 s to 3 s at 6.5 s. The commit itself is as slow as it was: followers keep a leader that any of them still hears.

## Figures

Real processes on four busy cores, one run each.

| The primary | Worst alert |
|---|---|
| Loses 20% of its packets, and is the leader too | 4.4 s and 6.3 s in two runs. The aim of 3 s is missed |
| Loses 5% | 2.7 s. It was evicted after 8 s |
| Keeps stalling | 2.1 s |

## Busy nodes were called slow

A ping is late after 100 ms, which a node on crowded cores often is. In the simulator, pauses of 240 ms twice a second got a node evicted, though no alert was 1.5 s late. A late answer no longer counts against a node if either end's own tick
was late just then. A node's own stall counts from 400 ms between ticks, not 300.

On 64 one-core machines, four nodes were still called slow in the first 40 s of a load, with no fault. One primary lost two backups in a row, each with a higher ID than its own, which is how a bad link between two nodes is settled.
That rule took one delay of 600 ms for proof, such as a first handshake between busy nodes. The logs do not show whether that was the cause, but the simulator repeats it. The rule now needs several separate delays. That has not run on real machines.

## Packet loss, again

Links between nodes now ask Linux to resend after 100 ms, and not to double that. With a loss of 20%, one run each:

| The lossy node | Worst alert before | After |
|---|---|---|
| A primary | 3.1 s | 2.6 s |
| A primary that also leads | 4.4 and 6.3 s, above | 7.5 s |

Single runs of a random loss prove no gain, and the leader's case is still a miss. In one run before the change, the leader began to lose packets 31 s after another node had stopped. It was not evicted in the 18 s that this lasted, as the rule against a second slow node demands. Logs even moved to it, and p99 was 19 s.

**Tried and dropped:** the leader gives up its seat in the very map that calls it slow. Over 40 seeds with a loss of 25%, runs with an alert over 4 s fell from 17 to 11, but the worst rose from 8.1 to 14.8 s. There the controller
went through eight generations in 10 s while a lane waited for it. The likely cause is the lossy voter, which misses the election and starts recoveries that stop the others.
