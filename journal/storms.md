# Half a million alerts from one close

## The problem

500,000 alerts must reach a subscriber within 2 s, and about 0.5 to 0.7 s of that goes on waiting for the frontier. They
took 9.6 s on six machines, and other alerts took 4.6 s meanwhile. A verdict was about 300 bytes in the log and 650 as JSON, so a
storm moved 150 MB from each twin, as much to the backup, and 330 MB to each subscriber.

## Measured

`bench --rate 500000 --sources 1000 --seconds 30 --profile fanout`, with three nodes and the load on 8 cores of a busy
machine. Each figure is one run, and the same build varies by 0.4 s.

| After | The storm's p99 | Worst p99 of the other kinds | Listing the storm |
|---|---|---|---|
| The start | 3.5 s | 2.0 s | 1.4 to 1.7 s |
| Models and blanks, with JSON written by the reader | 1.9, 1.8 s | 0.8 s | 0.7 s |
| A relay on each node | 1.8, 1.6, 1.9 s | 0.8 to 1.1 s | 0.7 s |
| Shared parts in the engine, and smaller compilations | 1.4 s | 0.7 s | 0.7 s |
| Other changes that add 0.2 s to every alert, and a busier machine | 1.5 to 2.5 s | 0.9 to 1.5 s | 0.8 s |
| Reading ahead, and a window counted in verdicts | 1.8, 1.5, 1.5 s | 1.1, 1.0, 1.2 s | 0.6 to 1.0 s |

At `--rate 2000000 --sources 7000 --warmup 15` on 16 cores, with 68M instances, the storm's p99 went from 4.7 s (one run) to
1.7, 1.5 and 1.5 s, and the other kinds' from 6.2 s to 1.2, 1.1 and 1.1 s. Those are 0.75 s with no storm. This pair includes
other work on the engine and the lanes. Killing the verdict log's primary in the middle of a storm, at the lower rate, gave
2.25 s, and each verdict once.

## A storm is one story about many keys

| Option | |
|---|---|
| Compress each batch | Not built. It saves bytes, but every verdict is still encoded, decoded and run through a JSON generator |
| Each verdict as its differences from the one before | Not built. Twins cut their batches at different places, so the log removes some verdicts from most batches, and would have to decode and encode them all again |
| One record for a whole storm, with a list of keys | Not built. It fits a parent's event only, and not a storm of timers, where every time differs |
| Models and blanks | Chosen |

A verdict that differs from an earlier one of its batch only in keys, sources, fields and times is stored as those blanks:
86 bytes instead of about 300. The log still reads only IDs and times. If it removes a model as a repeat, it keeps it hidden for
the verdicts that need it. A batch with no blanks is the old format, so old logs needed no migration.

The model's JSON is written once, by the one JSON writer, which notes where the blanks fall. Each other line is then a few
copies: 0.12 µs, against about 2 µs through the generator. The commands fetch batches as they are stored and write the JSON
themselves, so the network carries an eighth of the bytes.

A batch has eight models at a time. A storm with more stories than that, evenly mixed, is stored whole, as before.

| Listing a million, on 4 cores | Before | One story | 20 stories |
|---|---|---|---|
| `alerts --json` | 2.1, 2.9 s | 1.0 s | 2.1 s |
| `alerts`, as text | 19.8 s | 4.5 s | 5.3 s |
| JSON pages over HTTP | 1.3, 2.1 s | 0.9, 1.0 s | 1.8, 2.4 s |

The first column had 20 stories. A webhook, which counts a storm and spells out a hundred, was told of all 500,000 in two
calls, 0.7 and 1.8 s after the deadline. Its courier now decodes only those hundred.

## The shard must not hold the window

A shard makes a storm in one turn, and reads no confirmation until that ends. After it, a busy shard reads them once a
turn. So the window to the log opened about 20 times in 20 turns. Letting the shard send everything at once would put 40 MB
in front of every other alert, and of routed events on the same link. Instead the shard hands its batches to a relay on its
own node, which costs no copy, and the relay keeps the window on its own thread. It also shares the window between all the
shards of the node.

A lone alert meets a storm in five places, and passes it in two. It skips the relay's window. It goes to the head of the
log's queue, where ten nodes' windows had put it behind 700,000 verdicts. It cannot pass the 8 MiB that the log has in flight,
nor what the subscriber has yet to read, so those have to be quick. On its own shard it waits for the turn to end.

## Wrong guesses

- We expected the second twin to be worth silencing. With blanks, the log spends 0.3 s of one core on both twins'
  IDs, on a thread that is not the limit. It was left.
- The relay showed no gain on 8 cores at a quarter of the standard rate. A timeline showed why: making the verdicts then
  took 0.85 to 1.0 s, and delivery kept up with it. It is kept for busy shards, by the argument above.
- Sharing the parent's key, the failing step and the rule between verdicts took a warm storm from 300 to 220 ms
  (`storms/ColdStorm.java`), and a cold one hardly at all: 430 to 570 ms before and after. A node's first storm runs
  mostly while its code is compiled.
- Moving the JSON into the commands made listing unlike verdicts slower, 3.5 µs each, since commands run without the
  optimising compiler. They now write a page's batches in parallel, as the node did.
- A window of 6 MiB, in place of 2, broke the test of a million deadlines on slow disks: another rule's alert took
  2.06 s. It had waited one round trip for room in the window and a second in the log. Skipping the window gave 1.43 s.
  Halving what the log has in flight gave 1.62 s, and was dropped.

## Left

A storm at one instant is one turn of one shard, of 0.35 to 1 s, and that shard's other alerts wait for it. Making that step
resumable would end this, at the price of a state in the middle of a step that checkpoints must avoid. [A later change](interrupting.md) did that.

## How other alerts pass a storm

A storm's verdicts are stored as their differences from one of them, about 90 bytes each.

| Where | How |
|---|---|
| On the shard | A rule is interrupted after about 7,000 verdicts, 65,000 children and timers, 1,000 reads from disk or 500,000 steps in the other orders of its races, and the others take their turn. Its own later alerts wait. So do the shard's checkpoints and moves, and after 30 s intake slows |
| On the way to the verdict log | Rules take turns, and a few alerts at a time go to the head of each queue |
| On the way to a subscriber | If it [asks for that](../docs/reference/exact/running.md#http-following-through-a-storm), as `alerts --follow` does. They still wait for the two pages that are on their way, of up to 50,000 verdicts each |

A rule is not interrupted while [the scout](../docs/reference/gaps.md) is ahead of it, while two shards merge, or once rules are changed in its storm, unless it is [removed](../docs/reference/exact/rules.md#changing-rules-removing-a-rule).
