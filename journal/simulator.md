# The simulator, and whether it has teeth

## The problem

The faults that matter overlap, and last a millisecond. Real processes meet a few an hour, and cannot
replay one. So every actor was written against narrow interfaces from the first commit, and
[the simulator](../docs/contributing/simulator.md) binds them to one seed.

## Decisions

**Tenants, so that one run can be both exact and lossy.** Once events may be lost, all that can be
asked of verdicts is soundness, and a cluster that says "inconclusive" to everything is sound. Three
sets of event types let sources be abused on one while the others must match the reference one for
one. That also tests that a gap stays with its types.

**A rule that counts.** Most rules shrug off a repeated event. This one folds every event into a
total that depends on order, and prints it in a quarter of its steps.

**A subset of faults for each seed,** since with all of them the cluster is mostly down.

**Ambushes.** Half of the faults of nodes wait for a kind of message, with rare kinds as likely as
common ones. With faults at random times alone, 2,000 seeds found one bug in the cluster. The first
3,000 with ambushes, and with more faults in each, found four more. The two changes were made together,
so the credit is shared.

**Small, cheap runs.** A seed has 2 to 6 nodes, about 2,000 events and 30 faults, and takes about 0.1
s of CPU. `--nodes 200` works, at about 4 s a seed, and has found nothing more.

## The last long run

`simulator/run --seeds 10000 --from 30000 --threads 6`, on seeds that had never been run, passed them
all at commit ec87f92 in 171 s: 80 simulated hours, 317,390 faults tried, 21.7 million events, and 5.0
million verdicts compared one for one. Of the three runs of 10,000 before it, the first had 4 failures,
the second none, and the third, on fresh seeds, 3. So rarer bugs are likely to remain.

A later run, `--seeds 10000 --from 40000` at 5e35f0e, was stopped after about 8,500 seeds. None had
failed, but its heap had filled 31 GB, and one thread was reading runs of the verdict log back. The
seed was not identified. Cluster time jumping a day, under a rule with a looping timer, has caused
such growth before, but that is not confirmed here.

## Planted bugs

Each is a patch in [simulator/planted](simulator/planted). `journal/simulator/plant 1500` applies
them in turn to a scratch copy, and runs seeds from 0 until ten fail.

| Bug | Seeds needed | Failed | First broke |
|---|---|---|---|
| Lanes are trimmed to the newest checkpoint of any copy | 1 | 13 of 15 | `TRIMMED_BELOW_CHECKPOINTS` |
| The primary commits what it alone has synced | 1 | 13 of 19 | `SYNCED_ON_TWO_DISKS` |
| A new primary of the verdict log does not look for repeats in older runs | 5 | 13 of 24 | `SAME_VERDICT_EVERYWHERE` |
| A backup seals at the last entry that it knows to be committed | 7 | 10 of 51 | `TRACE_ORDER` |
| A checkpoint is reported, and the old one removed, with no sync | 11 | 12 of 74 | `PROGRESS` |
| Two restarted copies wait for each other, but either may then seal | 11 | 10 of 179 | `RESTARTED_NODE_VOUCHES_FOR_NOTHING` |
| A lane answers an emitter before the entry is committed | 16 | 11 of 89 | `TRACE_ORDER` |
| The backup reports entries as synced as soon as it has them | 24 | 10 of 86 | `SYNCED_ON_TWO_DISKS` |
| The controller takes a seal whichever segment is open | 37 | 12 of 229 | `RESTARTED_NODE_VOUCHES_FOR_NOTHING` |
| A restarted copy seals the segment without asking the other | 40 | 10 of 136 | `RESTARTED_NODE_VOUCHES_FOR_NOTHING` |
| A lane takes again the part of a frame that it already has | 42 | 10 of 181 | `TRACE_ORDER` |
| The verdict log confirms a batch before it is committed | 62 | 11 of 274 | `TRACE_ORDER` |
| Entries are read without their checksum | 97 | 10 of 667 | `NO_CRASH` |
| A node that is asked for a copy of a segment says that it has one | 132 | 10 of 362 | `PROGRESS` |
| A backup that is failing over goes on syncing for the old primary | 176 | 10 of 495 | `RESTARTED_NODE_VOUCHES_FOR_NOTHING` |
| Any majority of voters restarts the controller, whatever their disks | 209 | 4 of 1,500 | `NO_CRASH` |
| A checkpoint leaves out the verdicts that are not yet published | 760 | 10 of 1,466 | `TRACE_ORDER` |
| The open segment is trimmed past the head that a failover replays from | not found | 0 of 1,500 |  |

Planting them changed the simulator twice. The lane that repeats part of a frame was at first not
found in 1,500 seeds: that needs an old connection to be overtaken by a new one, which the fake
network never did. And a copy that was claimed without copying showed only when a second fault needed
it, so every holder's disk is now read at the end of a run. That check found a real bug at once.

Trimming past the head is still not found, because small heads are saved at the very offsets at which
files end. `LogTest.trimmingSparesWhatAFailoverMustReplay` uses large ones, and fails with that patch.

## Real bugs

| Invariant | Bug | Seeds that found it |
|---|---|---|
| `NO_CRASH` | A lane appended after it had resigned | 2 of 2,000 |
| `PROGRESS` | After a long outage the frontier caught up at only ten times real time, so a cluster that was stopped for a day accepted nothing for hours | 4 of 3,000, and a scripted test |
| `RESTARTED_NODE_VOUCHES_FOR_NOTHING` | After an operator's override, the controller lacked a seal that it had committed | 1 of 3,000 |
| `PROGRESS` | The controller found no leader after a voter had been wiped three times | 1 of 3,000 |
| `BOUNDED` | A write in flight brought back a deleted folder | 3 of 6,000 |
| `NO_FALSE_VIOLATION` | A spool from before a reboot promised times past its lost events, so its gap began too late | 2 of 1,500 |
| `SYNCED_ON_TWO_DISKS` | A copy that was only in the page cache was reported as made | 1 of 2,000 |
| `PROGRESS` | A source that was retired while still connected was ignored for ever | 2 of 10,000 |
| `PROGRESS` | A log waited for a lost node without saying so | 1 of 10,000 |
| `SYNCED_ON_TWO_DISKS` | Waiting for an absent holder counted as work, and put off the next scrub for minutes | 1 of 10,000 |
| `BOUNDED` | A tiny shard pinned an idle lane for 15 minutes | 2 of 10,000 |
| `NO_FALSE_VIOLATION` | After a total outage left cluster time 5 s behind an emitter's, the lane cut that emitter's stretch of drops short at 1 s ahead | 1 of 10,000 |

## Where the simulator was wrong

- It ordered ties between two incarnations of a source by emission. The engine orders them by
  incarnation, since they are two sources. One seed in 10,000 had such a tie.
- Its subscriber paused for 20 ms after every page. When most clocks are a day ahead during a total
  outage, cluster time jumps a day, a random rule with a looping timer raises 900,000 alerts, and the
  two seconds allowed were not enough. It now pauses only when it has caught up.
- `LogFaultsTest` read back through the owner that had begun to lead last, which can be a deposed one
  that has just woken. It now uses the one that committed last.

## What it missed

The worst failure on real machines was a collapse in which handshakes starved the lanes and set off
one failover after another (see [log.md](log.md)). No seed could find that, because computing took no
virtual time.

## Twenty thousand seeds on the reworked engine

| Seeds | Commit | Failed | |
|---|---|---|---|
| 7,000,000 to 7,009,999 | `0ebf7c9` | 7007261 | A checkpoint that happened to hold a burst of verdicts made a tiny shard look large, so an idle lane went untrimmed for 15 minutes. Fixed |
| 8,000,000 to 8,009,999 | `360b5e5`, with one check tightened | 8000942 | The test was wrong. It recorded at time 0 the events that an emitter with its own times had refused, and so called a true violation false. The refusal itself was needless: after an outage the cluster's clock came back over 1 s behind the lane's floor. That is not fixed |
| | | 8006673, 8008737, 8009708 | One step is both a violation and inconclusive. Fixed |

With that one check switched off, the last three passed all the others, so their violations were true. Printing each rule's notices
showed two causes.

- In 8006673 and 8009708 a silent source's gap ended in the very nanosecond of another source's failing event. That is no chance: both
  are one past a frontier that the other source's promise had set. The step was held back and released in one instant, so its decision time said
  that no gap had held it. A released violation is now decided after its step.
- In 8008737 I had blamed the scout's test of what the engine will know, and was wrong. A host died in mid-move, and the *new* lane began its
  gap at the source's last promise, 0.1 s before anything that this lane had ever waited for. To the engine that was news of a stretch already judged,
  which puts every binding in doubt. The old lane's gap covers that time, so a later visit now starts at the lane's floor. Without the scout the
  only sign would have been needless doubt, which no check could tell from needed doubt.

Seed 9200991 then showed that this was one of a kind. A bridge that had connected, and died before its first event or promise, left a gap from 1970.
Its gap now also starts at the floor. What remains is real news: a newcomer that does hold events older than the floor. While another source
straggles, those are placed where the rule waits, behind what the scout has read. Placing them after the scout would keep the two in step, but only by
ignoring what we know, so that step may be a violation first and inconclusive later. No seed has shown it.

Seed 9400567 left two idle lanes untrimmed for over three minutes. Its shards held 1.3 to 3.2 MB of violations behind a gap, just over the 1 MiB
that counted as a cheap checkpoint, and so waited 15 minutes. This was the second failure at that cliff. The wait now grows with the size, at 256 KiB a second.

At `af5648e`, the 16,000 seeds from 9,700,000 (6,000) and 9,800,000 (10,000) all pass.

## An oracle that can fail

### The problem

With `Doubts` made to discard every keyed verdict after a rule's first drop, 100 of 100 seeds passed. Under a gap the old check excused a
miss if the rule had any `inconclusive`, and took any violation of a binding that failed at any time. It also took the emitter's stamp as
the time at which an event happened, so no clock could ever be wrong.

### Decisions

**Where effective times come from.** Comparing verdicts to the nanosecond needs each event's effective time.

| Option | Why not, or why |
|---|---|
| Ask the emitter for its tag | Tags are now rounded up and signed, and a post has no emitter |
| Read the lanes' logs | Ties the oracle to the formats of the code that it judges, and logs are trimmed |
| Match by time, within a tolerance | Loses the exact comparison that finds a repeated or misplaced event |
| **A witness rule that fails for every event** | Uses only the public verdict format, and also shows each event that is lost or applied twice. It costs a verdict an event |

**How to demand a violation.** A cluster that calls every failure a suspect is sound. Demanding a violation only in slices that never
had a race would demand almost nothing of a busy key. Sampling random orders would sometimes miss the order that saves a slice, and fail a
correct cluster. So the oracle tries every order that its own limits allow, merges equal outcomes, and stops for good where it cannot. On
600 seeds, 394,824 of 803,663 violations were demanded, out of 1,008,785 true failures. The others are still held to the exact comparison, and to being true.

**Planted bugs are part of the build.** Patch files go stale as the code moves: 7 of the 18 above no longer apply. `PlantedBugsTest` loads a second copy of the classes and passes
one argument or result through a hook, so a place that moves fails the test. The witness is spared wherever a bug filters verdicts.

| Bug | First seed that breaks | Invariant |
|---|---|---|
| Keyed verdicts are discarded after a rule's first drop | 4 | `NO_SILENT_MISS` |
| Gaps are not reported | 0 | `NO_SILENT_MISS` |
| Every failure is a suspect | 0 | `NO_NEEDLESS_DOUBT` |
| Tags prove nothing | 1 | `NO_NEEDLESS_DOUBT` |
| A gap's suspects are violations | 0 | `NO_FALSE_VIOLATION` |
| A race's suspects are violations | 1 | `NO_FALSE_VIOLATION` |
| Stamps have no error bound | 1 | `NO_FALSE_VIOLATION` |
| What a gap held back is never released | 1 | `HELD_BACK_IS_RELEASED` |
| A retried post is applied twice | 2 | `EXACTLY_ONCE` |
| Promises count 0.4 s ahead | 0 | `EXACTLY_ONCE` |
| A restore loses timers | 1 | `TRACE_ORDER` |

**Work is counted in bytes of data.** Real CPU time would not replay, and a fixed cost for each message would overload the heartbeats before the events. Prices are set from each
run's own first seconds, so that a few thousand events overload it.

The price of all this is speed: 100 seeds took 20 s on four cores before, and 400 take 170 s now.

### What it found

Random traffic alone passed 60 of 60 seeds in true time before the cluster knew of races. It took hand-offs, events near deadlines and tags from the
future to make clocks matter. Tags from the future found most of the faults below, since they give one event a bound a thousand times its neighbours'.

| Invariant | Bug |
|---|---|
| `RECOVERS_FROM_OVERLOAD` | Once the verdict log was 0.5 s behind, each relay sent its whole window again twice a second, and the log never caught up. 6 of 6 seeds. The first fix, a probe with one batch, was itself a loop in 1 of 40 until it backed off |
| `EXACTLY_ONCE` | A node sent a post to its lane several times. One copy was refused and the next taken, and the client was told that nothing had been |
| `EXACTLY_ONCE` | Sources born in an outage were refused as late by a lane that had been added around it |
| `PROGRESS` | A merging shard that waited for racing events never became whole |
| `NO_FALSE_VIOLATION` | Steps were taken to commute although they decided which event started a timer, a deadline ended the state in which they commuted, a racer between them changed it, or a total crossed its limit into a state where the racer fails |
| `NO_FALSE_VIOLATION` | A time that a variable held had no error bound |
| `NO_FALSE_VIOLATION` | A late or dropped event was taken at its exact stamp |
| `NO_NEEDLESS_DOUBT` | All failures of one instant became suspects if one of them raced |

### Where the oracle was wrong

- It had a gap start at the last event that was answered for. A gap starts at the last promise in the log, which is older.
- It let an unsigned tag order its bearer after all earlier events of the cause's source. Such a tag names only its very cause.
- After some seeds failed, it stopped asking for chains of proofs, and excused any large group near a deadline. A review found both looser than the rules' meaning, and they were undone.
- Its limit on bounds left out that a timer's bound is rounded up and counts both ways, that a restart adds to it, and that it is fixed only when the event is sent.
- It measured an overload's usual load while random rules were still gathering looping timers, so the usual load later outgrew the cluster.

### What still fails

At `039fcdd` and the commits just before it, 496 of the 500 seeds from 9,000 pass, and 596 of the 600 from 8,000 passed at `2a320a9`. The failures that are not fixed:

| Seeds | What happens |
|---|---|
| 9049, 9179 | One step is published both as a violation and as a race's suspect. The cause is not known. An earlier case came from how a twin's turns cut time into stretches |
| 7472, 7081 (at `137abd7`) | A false violation, since cluster time loses a suspension during which all other nodes restarted. See [cluster-time.md](cluster-time.md) |
| 9368, 8541 | A failure that occurs in every order is only a suspect |
| 9111, 8211 | An emitter reports a gap for a wrong clock, although no monotonic clock stopped |
| 8253 | A source with its own times never finishes closing, after a node that it was trying to reach is lost for good between two outages |

## Seeds that mix every feature

From 6000000000 on, seeds take turns at windows, look-ups, zones and crowded lanes. Each row is 1,500 of them, on six threads of one JVM. A seed took 1.6 CPU-seconds.

| First seed | Commit | Passed | The others |
|---|---|---|---|
| 6000010000 | `f29c649f` | 1,495 | N1240, N1323, N1324, N1325, V23 |
| 6000020000 | `eedbdbb8` | 1,495 | N158, N1244, N1323, N1326 twice |
| 6000030000 | `f4290e24` | 1,500 | |
| 6000040000 | `e0aacff7` | 1,500 | |
| 6000050000 | `ea11ca58` | 1,497 | N1321, N1323 twice |
| 6000060000 | `ce39a53c` | 1,496 | N1323 twice, N1328, N1329 |
| 6000070000 | `ad627b29` | 1,498 | N1323, N1330 |
| 6000080000 | `dcf45b4d` | 1,500 | |
| 6000090000 | `d136128c` | 1,496 | N1323 three times, V23 |

None of the 23 had a false violation or lost an event. Seven pass with their fixes, and 16 belong to bugs that are open. The two of V23 were matched to it by their traces, and not followed through the code.

A further run at `c452e243` was stopped after some 2,600 seeds, since the code was to change. Six had failed, all with the message of N1323.
