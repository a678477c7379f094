# Stragglers: wait, give up, or look ahead

## The problem

A rule's frontier is its slowest source's promise. In the `stragglers` profile a source is cut off for 20 s of every
minute, so a third of all alerts wait for it, for up to 20 s. With waiting alone, every one of the slowest 1% of alerts
fell in a cut-off. Pauses of 1 s and killed processes stayed under 1.4 s at p99, and needed nothing.

## Three designs on the same traffic, at a twentieth of the rate

```sh
./slicewatch up --nodes 3 --data DIR --port P --memory 8g [--source-wait 1s]
./slicewatch bench --cluster 127.0.0.1:P --rate 100000 --sources 1000 --seconds 120 --warmup 5 --profile stragglers --seed 11
```

[`no-scout.patch`](stragglers/no-scout.patch) turns the scout off, for the first two. One run each, on a 32-core AMD EPYC
that was shared, with a load average of 40 to 60. That is a twentieth of the standard rate, where fixed costs make up most
of the CPU. *Unaffected* alerts are those that no overdue source could have changed, 56% of all.

| | Wait 30 s | Wait 1 s, then a gap | Look ahead |
|---|---|---|---|
| Unaffected p50 | 0.54 s | 0.55 s | 0.55 s |
| Unaffected p99 | 19.1 s | 8.0 s | **1.87 s** |
| Unaffected p99.9 | 20.2 s | 18.2 s | 2.65 s |
| The others, from the source's return, p99 | 10.8 s | 8.1 s | 1.2 s |
| All, p50 / p99 / p99.9 | 0.70 / 19.5 / 20.2 s | 0.75 / 20.1 / 21.2 s | 0.65 / 19.3 / 20.3 s |
| Conclusive share | 100% | 99.9% | 100% |
| Inconclusive verdicts | 0 | 21,414 | 0 |
| Events refused as late | 0 | 3,871 | 0 |
| Server CPU-s a million events | 14.9 | 41.9 | 16.0 |
| Peak memory of the three nodes | 3.2 GB | 8.8 GB | 4.2 GB |

No run had a false or a missing alert. The overall p99 is the same for all three, as it must be: a deadline that the
missing source could still meet has to wait for it. The row for "the others" flatters looking ahead, because the benchmark
counts an alert as affected if any stall at that moment could have changed it, even a short pause during a long cut-off.

A short wait loses on every count. It refuses events that were merely slow, pays for [doubt](doubt.md) on every binding,
and leaves each running total that a late event touched in doubt for good. Looking ahead is the default.

## The first scout

The first plan was an overlay: copy each row as it is touched, and step the copies with the overdue sources as gaps. It
was not built, for two reasons. Following a binding through a gap costs ten times a plain step, for every event, to find
one violation in 20,000. And the copies go stale when the source returns, which is when the engine is furthest behind and
the scout is most needed.

So the scout keeps events, and no state. It threads each event onto a list for its binding. For a step that has a `fail`
line it replays that one binding from the engine's row, usually one or two events. Only if that fails does it replay again
with the overdue types as a gap. A returned source's events join the lists, and replays start from wherever the engine has
got to.

It starts only when a source is 1 s behind the others, and waits that long for any other straggler. That leaves the first
alerts of a cut-off just under 2 s, and makes 1 s pauses free. With 1.15 s, at 200,000 events a second, the unaffected p99
was 2.07 s. Only one twin scouts.

## What went wrong

- An event can be in a shard's inbox for one rule while another rule's rows for it are elsewhere. The first scout took the
  missing row for an absent instance, and raised a false alert. The property test found it on its seventh seed.
- Planted bugs, to check that test: ignoring the overdue types failed at seed 19, and ignoring a returned source's events
  at seed 69.

## At full load

On separate machines at 2M events/s the first scout's unaffected p99 was 16 s, at twice the CPU. One machine showed the same
at 500,000 events/s with the nodes on 6 cores: 9.6 s. All of the slowest 1% fell in a cut-off. In its first 10 s the scout
took every core and alerts were 4 s late. Then its CPU fell away and so did its alerts, which we read as its running out
of heap. The rest came with the engine's catch-up.

Three other designs were weighed on paper, and not built:

| Design | Why not |
|---|---|
| Run the real engine ahead, and repair the bindings that the returned events touch | It would leave no backlog at all. But a source that never returns needs every step undone, so the engine must keep its old rows, groups and timers beside the new. A returned `close` touches all of an account's holds, and a hot total must be replayed whole. Checkpoints and moves would wait for the repair |
| One twin runs ahead while the other waits | Every stall would end with a copy of the whole state, and leave one good copy meanwhile |
| A table of approximate states by hash, with histories read back from the spill | By arithmetic it is no smaller than the events once it can find them, and it goes stale when the source returns |

So the scout kept its shape, lists of events, and lost its costs:

| Change | Why |
|---|---|
| Events lie off the heap, each beside its links, and are freed as the engine passes them | About 150 bytes an event in both of its ranges, and one cache miss for each event of a list |
| It borrows the memory that rows leave free, from one pool for the node | An even share for each copy starved the busy ones |
| A step is first replayed on plain frames, with rows fetched together | Only one step in 20,000 needs the reasoning about gaps, which allocates freely |
| A failure that an overdue source could change is kept, and asked about again when that changes | Those alerts no longer wait for the backlog, and the scout need not wait for a second, shorter stall |
| Deadlines are looked for once a second, a little early | Finding what is due reads many rows that are not |
| Parents' children, rehearsals and long lists have allowances | Reading a busy account's list again for each event was a fifth of the scout |
| The scouting twin leaves its backlog until the other has caught up, and then stands down | One twin is enough for alerts. Two backlogs at once kept the scout out for twice as long |
| The other twin scouts while the chosen one is behind | Otherwise a second stall soon after would find nobody ready |

Each row below is one run of 115 s with the nodes on 6 cores of the shared machine, whose other cores were busy. 750,000
events/s there is the target's load for each core.

| | Events/s | Unaffected p99 | p99.9 | The others, from the return, p99 | CPU-s a million |
|---|---|---|---|---|---|
| The first scout | 500,000 | 9.6 s | 13.2 s | 10.2 s | 5.7 |
| Off the heap, starting after 1 s | 500,000 | 2.0 s | 2.3 s | 0.66 s | 6.2 |
| The same after 0.7 s | 500,000 | 1.19 s | 1.30 s | 0.66 s | 6.3 |
| The same after 0.3 s | 500,000 | 1.77 s | 3.5 s | 3.1 s | 6.4 |
| After 0.7 s | 750,000 | 3.6 s | 6.6 s | 4.4 s | 6.0 |
| With one twin first, and the allowances | 750,000 | 1.59 s | 1.77 s | 1.0 s | 5.0 |
| The same, another seed | 750,000 | 1.74 s | 20.6 s | 0.96 s | 5.0 |
| The final code, a third seed | 750,000 | 1.74 s | 2.08 s | 1.2 s | 4.5 |
| On 12 cores, a fourth seed | 1,500,000 | 1.57 s | 2.2 s | 1.0 s | 4.7 |
| With `hold-only`, over one cut-off | 400,000 | 1.58 s | 1.67 s | 0.67 s | 5.0 |

The engine got faster between the fourth row and the fifth, so CPU compares only within those groups. In the fifth, three
scouts ran out of memory. We did not find the cause of the fourth row's tail, which came in one catch-up, nor of the five or
so alerts behind the p99.9 of 20.6 s. Those waited a whole cut-off. The benchmark takes a source to be overdue from 250 ms before its stall, and
that run's frames were further apart, so it may have counted as unaffected some alerts that were not.

At 750,000 events/s one twin worked off 20 s of backlog in 9 s, which is 3.3 times the rate, and both in 18 s. At
1,500,000 on 12 cores it took 8 s and 15 s. The full 2M events/s with 40,000 sources was not run with this scout.

Starting after 0.3 s scouts every pause of 1 s, and gained 65 ms of the median. We kept 0.7 s, so that a source that is always a
little late does not cost a third more CPU for ever.

## The three designs again

The commands at the top, with `--rate 500000 --sources 2000 --warmup 15 --seconds 100 --seed 31`, `--memory 5g` and the
nodes on 6 cores. One run each, on the shared machine, after doubt had been made cheap.

| | Wait 30 s | Wait 1 s, then a gap | Look ahead |
|---|---|---|---|
| Unaffected p50 | 0.70 s | 0.53 s | 0.69 s |
| Unaffected p99 | 19.9 s | 8.3 s | **1.47 s** |
| Unaffected p99.9 | 20.5 s | 13.5 s | 1.65 s |
| The others, from the source's return, p99 | 16.6 s | 6.3 s | 0.69 s |
| All, p50 / p99 / p99.9 | 1.13 / 20.0 / 20.5 s | 0.80 / 20.0 / 20.9 s | 0.75 / 19.5 / 20.2 s |
| Conclusive share, in the end | 100% | 100% | 100% |
| Inconclusive verdicts | 0 | 36,275 | 0 |
| Events refused as late | 0 | 7,100 | 0 |
| Server CPU-s a million events | 3.7 | 6.2 | 4.5 |
| Peak memory of the three nodes | 7.7 GB | 9.1 GB | 9.9 GB |
| Working off 20 s of backlog | About 4.5 s | | 3.2 s for one twin, 6.7 s for both |

No run had a false or a missing alert. Looking ahead costs a fifth more CPU in this profile, and nothing while no source is overdue.

## Wrong guesses

- That the new scout would cost 1 µs an event. It took 1.9, and 1.3 or so after tuning, which is about what one twin's engine takes. It makes the same
  look-ups, and a tenth of it is the VM's page faults.
- That a cheap scout was enough. At the target's load it was not, since it ran for as long as the catch-up and slowed that down.
- That the spill would be a main cost. It is 2% of the CPU, and as much again went on flushing files that were about to be deleted,
  which smaller files avoid. Spilling batches unsorted would save the 2%, but at full size a batch is only 11 KB.

## The same verdicts, also when the source never returns

The first property test had every source come back. With stalls that end in drops, late events, silence or retirement, seed
1446 showed the scout reporting a violation that the engine later called inconclusive. The violation was true. But the engine
forgot what it knew of an idle binding after a minute, and the scout, replaying from the cut, did not. Running out of room
for doubt did the same. Now the scout reports a step only where the engine's own [reasoning](doubt.md) is sure to find it
certain, which is narrower than its being certain. The test compares IDs, and passes 12,000 seeds. In the simulator the scout
reported 3,166 violations in 200 seeds.

## The slowest alerts, one by one

`bench --rate 600000 --sources 3000 --profile stragglers --seed 41`, with three nodes on 5 cores of a busy machine, which is the target's load for each
core. Every alert was printed with the stalls around it.

Of the slowest 2.5% of the unaffected alerts, 93 of 94 fell in or just before a pause of 1 s. A lane with over 200 sources asks for a
frame every 500 ms, so such a pause stalls a rule for up to 1.5 s. Over three quarters of the 94 were planned 250 to 500 ms before a settling source paused, nearly all in
rules that it could change. The benchmark took a source's last frame to be at most 250 ms old, so it had called them unaffected. Three alerts 255 to 275 ms
before a cut-off waited 20.5 s, which would explain the p99.9 of 20.6 s above. It now allows 500 ms, but only for an alert that did come after the source's return.
That corrects the measure, and makes no alert sooner. On a cluster that is slow for other reasons, it moves a few late alerts to the lenient side.

| One run each | Unaffected p99 | p99.9 | The others, from the return, p99 | CPU-s a million |
|---|---|---|---|---|
| As counted before, 90 s | 1.54 s | 1.65 s | 0.78 s | 4.4 |
| As counted now, 56 s | 1.29 s | 1.42 s | 0.67 s | 4.4 |
| The same, with the scout starting after 0.35 s | 1.19 s | 1.36 s | 0.67 s | 4.8 |

Starting sooner gains 0.1 s for a tenth more CPU, so it stays at 0.7 s. Neither the scout's cadence nor a killed process showed in the tail. Two single alerts
in 6,000, where a pause fell inside a cut-off, took 7 and 12 s, and we did not find why. The miss at full load on separate machines did not show at this size.

## The scout leads

With [the log as the queue](log-as-queue.md) and [one rule for the CPU](one-scheduler.md), both go first to the copy that has judged furthest. After a cut-off that is the twin that catches up, and not the one that scouts, though alerts wait for the scout.
This was found by reading, and the changes were measured only together.

| Change | Why |
|---|---|
| A copy tells the lanes how far its scout has read, takes input whatever it holds, and never rests | Otherwise the twin's catch-up sets the pace of the scout's input, and takes its CPU. This ends if the scout is 8 s behind |
| Scouts are dealt out evenly over the nodes | A hash put both of a small cluster's scouts on one node, which was full while the other had three quarters of its core idle |
| A stall of under 5 s is scouted also when CPU is short, but not if its types could change every failure | Spare twins now rest for it. A missing capture can change all that the rules about holds report, so half of the benchmark's pauses have nothing to find |

In a profile on crowded cores the scout took 2.6 µs an event, and a twin's engine 0.6. Half of the scout's time goes on threading events, and half on replaying a binding for each event that has a `fail` line.
The next gain is to take those steps in columns, as the sieve does.

## On 12 cores, it still misses

2M events/s from 40,000 sources, with a source of holds cut off at 20 s and one of settlements at 80 s. One run each, with every verdict right.

| | Unaffected p99 | Shards' cores, in a stall and after it | What the run showed |
|---|---|---|---|
| Before the changes below | 17.1 s | 6.1 and 6.3 | The scout fell behind by 0.2 s a second in the first stall, and kept up in the second. After each, the lag stood still or grew for 15 s and more. No shard moved |
| With the first two, and the pause of twins | 18.8 s | 1.7 to 5.8, and 2.5 to 6.1 | In the first stall the scouts fell behind and then all but stopped, with half of the cores idle. After the second, 14%, 36% and then 63% of alerts were late, by 5 s |

So the balancer is not the cause, as had been guessed. Lanes, links, disks and compilers take 4.3 cores, and about 10.8 can be had. The scout took 4.1 and spills 0.7, which leaves the catch-up barely the 1.4 that the live load needs.

| Change | Its own effect |
|---|---|
| A step is replayed only if the types on its binding's lists, or the engine's state, could lead to a failure (`Prospects`). A rule with an own key shares the lists of the rules per that key | 1,900 ns an event became 1,720 with holds overdue, and 1,780 became 1,450 with settlements, side by side in one process each. Memory fell from 115 to 97 bytes an event. It found the same violations |
| Batches go to disk as they are, where they follow one another in time | Not measured. A backlog whose batches all overlap is still sorted first |
| What the scout has read goes to disk first | Not measured at full load. With every rule stalled, the newest batches went, which were those that it needed next. That is likely why it kept up only when one rule went on |
| The scouting copy's engine waits while the scout has input or the node is short of CPU | Not measured at full load. It used to start its own catch-up whenever its twin was not gaining, which is just when CPU is short |

| Weighed | Why not |
|---|---|
| No scout after the return, and all cores for one twin | By arithmetic 20 s of backlog takes 4.4 s, so 4% of a minute's alerts are still late |
| Fetching 128 events together, and not 384 | No gain |

The scout's profile is now flat: a fifth each for threading, for the engine's rows and for replays. It needs to cost about 1 µs, and that takes steps in columns, as the sieve has.

## In columns

**The target is still missed.** No run at full load was judged to its end, and the smaller one that was had an unaffected p99 of 7.6 s.

Where the scout's time went, in one process with 600,000 events/s on two ranges, and a stall of 20 s. The machine was busy, and an engine took 420 to 580 ns an event beside it.

| ns an event | Before | After |
|---|---|---|
| Unpacking and sorting | 180 | 140 |
| Hashing, and choosing routes | 210 | 60 |
| Threading | 300 | 160 |
| Ruling events out by lists and rows | 450 | 130 |
| Replays | 300 | 260 |
| Deadlines | 170 | 70 |
| **All** | **1,650** | **850** |

The floor is about what an engine takes, since the scout makes the same look-ups. Both versions found the same violations.

| Change | ns an event after it |
|---|---|
| Events are parted by type, and each stage is a loop over one type. The index of the rings says which state a row is in, so most rows are not read | About 1,300 |
| Rows are fetched by hashes that are known already. A due row whose list shows that its timer has ended is not replayed. Lists' heads are at most half full, which takes 106 bytes an event in place of 92 | 850 |

Linking a type at a time broke the order of the lists, on which freeing them relied: [N6954](bugs/N6954-scout-forgets-a-newer-event.md). The scout's own tests passed with that, and had never run behind a sieve.

A scout that steps a fresh engine in the sieve was weighed again. It would cost about half of this, but a failure still needs its binding's history, and so the lists.

### Where an unaffected alert's time goes

330,000 events/s from 2,000 sources, on two nodes that share two cores, at 8c1e37cf. That is the target's load for each core. One run of three cut-offs, with every verdict right, on a busy machine.

| Alerts | Took | They waited for |
|---|---|---|
| The typical one | 0.83 s | Frames, which come every 0.5 s, and the lanes' tick |
| Just before a pause of 1 s, or at the start of a cut-off | 1.5 to 2 s | The source, or the scout's 0.7 s and its first read |
| About 130, nearly all of the running total | Up to 14 s | The engine's catch-up, since the scout skips them |
| About 20 others | Up to 21 s | The same. Seven were just before a cut-off, and the rest were not traced |

The rule of the late ones is known from a second, shorter run.

**The total's alerts alone put p99 over 2 s.** The benchmark's story has amounts of 5 × 10^14. The scout takes every step to race with a million unseen events from before the cut, so it finds that sum too near an overflow.
Only a step within reach of the cut can race with those. With this change, the scout found 319 such violations in one process, where it had found none. **It came too late to be tested, and is not in the code.**
To finish it, give `ScoutTest` error bounds, which it lacks, with large sums on both sides of the cut, and run the seeds.

```diff
--- a/engine/src/main/java/io/slicewatch/engine/races/EarlyJudge.java
+++ b/engine/src/main/java/io/slicewatch/engine/races/EarlyJudge.java
@@ -11,7 +11,7 @@ import java.util.stream.IntStream;
 
 /** Tells the scout, which reads ahead of the rows, whether no race can affect a failure. */
 public final class EarlyJudge {
-  /** How many events from before the cut a step is taken to race with. */
+  /** How many events from before the cut a step near it is taken to race with. */
   private static final int UNSEEN = 1 << 20;
 
   private final EngineCore engine;
@@ -93,14 +93,16 @@ public final class EarlyJudge {
       SliceEvent event = events.get(i);
       trace = steps.reachAsRows(trace, event.timeNs());
       Scenario after = steps.asRows(trace, event);
-      if (steps.isLarge(event, steps.met(trace), 2L * events.size() + UNSEEN) && reachNs() > 0) {
+      boolean reachesCut = event.span().firstNs() - reachNs() <= engine.cutNs(rule);
+      long racers = 2L * events.size() + (reachesCut ? UNSEEN : 0);
+      if (steps.isLarge(event, steps.met(trace), racers) && reachNs() > 0) {
         return false;
       } else if (after.hasFailed()) {
         // Sums from before the cut may race with this one, and are not shown.
         boolean isNearCut =
             event.errorNs() > 0
                 && steps.commutation.testsVariables(event.trigger())
-                && event.span().firstNs() - reachNs() <= engine.cutNs(rule);
+                && reachesCut;
         Margins.Ruling ruling = margins.judge(i, steps.met(trace), crossing, null);
         crossing = ruling.crossing() != null ? ruling.crossing() : crossing;
         if (isNearCut || !ruling.stands() || margins.mayMeetOverflow(i, steps.met(trace))) {
```

### On 12 cores

2M events/s from 40,000 sources. **Both runs were cut off with their verdicts unchecked.**

| Commit | Holds cut off at 20 s | Settlements cut off at 80 s |
|---|---|---|
| 20094df7 | The scout kept up for 14 s, with alerts within 2.3 s and its busiest thread at 0.7 of a core. But a range was [split](bugs/N6651-the-balancer-cuts-in-a-stall.md), and lanes [fell behind](bugs/N6653-spills-went-to-the-device.md). Alerts were up to 21 s late until 70 s | From 94 s, one range fell behind by a second each second |
| a63be05f | Shows nothing: the host withheld 1,100 CPU-s, most of it then. No range was cut | With little withheld, all ranges fell behind from 87 s, and one was 48 s behind at 136 s |

**What stands in the way** is that last column, which was not traced. A thread is full, shards take 4.7 cores, and even the rule that waits for nobody stands nearly still, on both twins. It does not happen at a sixth of the size.
Before the scout was in columns, it kept up in that stall, so **a regression is not ruled out**. Profile that stall first. Suspects are rows in tiles, for which the index says nothing, and a shard's input being on disk.

## What is left

- The scout does not look again at later steps of a binding that a returned event changes. Those alerts wait for the catch-up.
- A binding with a long history in the stall, such as a busy account's total, waits too.
- While the scouting copy's node is failing, and until that is noticed, nobody scouts. A range that moves during a stall starts its scout again.
- The profile plays no wrong host clocks. An emitter reads the wall clock only for the age of an orphaned spool's mark, so there is nothing for them to change.

## What the scout skips

The scout goes on until one twin has caught up. It reports each violation under the ID that it gets later anyway. If the source becomes a gap, what the scout reported is still a violation. After a late event, or a `clock` or `delayed` gap in which the instance opened or raced, the rule may know less than the scout did, and the step's suspect is then left out of the log.

What the scout skips is reported when the rule has caught up:

- a binding with over 64 events in the stall, or over 8 where such bindings are common;
- a binding with a sum that a million events like its own would overflow;
- an event that matches over 4,096 instances, and failures past about 6,000 a second for a rule in one shard;
- a computed deadline that starts in the stall, and a failure that the overdue events cause at a later step;
- a failure that hangs on the engine's row of a key that was opened again in the stall, by an event that only the first state takes;
- a binding that is in doubt, or whose instance an overdue event could change at all, even if it would fail either way;
- while its type waits for posts, or all of its rule's types are overdue, a failing event of a rule that keeps state or reads the time, since it may be a post's retry or repeat;
- everything after a drop or a new gap, until the rule has reached it;
- everything while the whole cluster is over 5 s behind, since catching up needs the cores;
- the first 5 s of a stall, while its copy has a backlog, or a lane has just failed over, or the overdue types could change every failure;
- the rest of a stall for which it has no memory. It takes about 150 bytes an event, from what the rows leave free and
  about 7% of `--memory` more, and the node logs when that runs out.
