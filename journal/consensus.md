# Consensus: Raft in generations

## The problem

The controller decides where each log segment ends. If it forgets such a decision, accepted events
vanish. And a node may come back with an old or empty disk, which Raft assumes never happens: a voter
that has lost an entry that it acknowledged can elect a leader that lacks it. The rule that we wanted
was that a restarted voter neither votes, stands nor counts towards a commit until it has caught up
with something that the others committed after its start.

## Options

| | For | Against |
|---|---|---|
| Ratis | Better kept | Its own threads, sockets and disk, so it cannot run in the simulator |
| MicroRaft, restored from disk, with a filter on the restarted voter's messages | The obvious use of the library | See below |
| MicroRaft, with the restarted voter rejoining under a new ID by a change of members | Uses the library's own steps | Two changes a restart, snapshots to install, and no way at all when most voters have restarted |
| **MicroRaft in generations** | One step for restarts, replacing voters, cutting the log and founding | A restart of a voter costs an election, and we own the recovery protocol |

Only the last was built. We dropped the second after reading MicroRaft 0.9's source. A leader never
lowers its match index for a follower, so a voter with an old disk is stuck until the next term, and
its forgotten acknowledgements still count meanwhile. A filter would have had to lie about terms to get
round that.

## What we built

A generation is a Raft group of fixed *processes* (node and boot ID) with an empty log. Its last entry
names the next generation. A Raft node is never restored, so terms and votes need no disk, and the
restart rule holds by construction: a restarted node is not a member. When too few processes are left,
the voters seal each other, compare logs, and begin a generation from the newest. That needs every
voter, or a majority that have not restarted.

Three smaller choices mattered:

- **Entries are differences of the map, not commands.** The state machine is one function, placement
  can use soft state that only the leader has, and the same differences go on to the nodes.
- **MicroRaft wants a blocking flush, and an actor cannot block.** The store returns at once, and we hold
  back the follower's acknowledgement and the leader's own flush task until the sync. Holding *every*
  message would be simpler, but slow disks would then silence heartbeats and elect leaders for ever. A
  follower that is asked again reports how much is durable. With 2 s syncs on all three disks there is no
  election.
- **MicroRaft's heartbeats are whole seconds.** It gets a clock that runs eight times too fast, for 125 ms
  heartbeats and a 750 ms timeout.

A voter that stays down loses its seat even if nobody can replace it. Two voters of two are no less
available than two of three, and a restart of one then needs no operator, since the other has everything.

## Evidence

`ControlFaultsTest` overlaps crashes, pauses, cuts, slow, old and empty disks and whole-cluster power
loss on 2 to 6 nodes, and checks that no acknowledged value is lost and no two nodes disagree on a map.

| Version | Seeds that fail |
|---|---|
| As built | 0 of 1,504 |
| [Any majority may recover](consensus/trust-any-majority.patch), as plain Raft would | 14 of 200 |
| [A follower acknowledges before its sync](consensus/acknowledge-before-sync.patch) | 12 of 200 |

On four real processes at 100,000 events/s, on a busy machine, we killed the leader, paused it, and
brought leaders back with an old and an empty disk. Events were accepted again within 1.0 to 1.2 s each
time, and every verdict was right.

The simulator's idle clusters of one-core nodes, in messages a second between nodes:

| Nodes | Leader's controller, in and out | From its loss until every log is open again |
|---|---|---|
| 32 | 133 | 0.79 s |
| 128 | 317 | 0.80 s |
| 1,000 | 664 | 0.77 s |

At 1,000 nodes the whole map is 30 KB packed.

## What went wrong

- **An override started from an old map.** The node that was asked had an empty disk, so it probed nobody,
  learned of the voters a moment later, and took them all for missing. The whole-cluster simulator found it
  in 1 of 3,000 seeds. The operator must now name the nodes that are gone, and the node must have known the
  voters throughout.
- **Committing as fast as the disk allowed does not scale.** The start of 1,000 nodes made hundreds of maps,
  at 221,000 pushes and 12,000 leader messages a second. With a pause of 0.1 ms a member between maps, and
  news from heartbeats gathered for a second, it is 5,300 and 2,600. (The first run also had twice the lanes.)
- **A reply could overtake the map that it spoke of**, so a caller did not see its own write. The agent now
  holds a reply until it runs on that map.
- We took a 1.5 s failover in a new cluster for a slow election. The election took 0.77 s. Logs wait twice as
  long for their partner in their first seconds.
