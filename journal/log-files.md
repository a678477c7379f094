# Log files, exactly once

`slicewatch agent --tail` follows files. `docs/log-files.md` says what it promises.

## One relayed log for an agent

It uses the way into a lane that Kafka's bridge has: a batch is taken only if it starts where the last one
ended.

| Option | For | Against |
|---|---|---|
| A relayed log for each file, with the byte offset as its position | No local state. | Five requests a second for each idle file. The cluster cannot know of a file that is new, so it would pass the time of its first lines. A deleted file is a source that never closes. |
| **One for the agent** | One promise covers the listing, and so new files too. | The offsets are local. |

The agent writes the offsets for a batch before it sends it, under a random number that the batch carries
as its bookmark. After a kill the cluster's position and bookmark choose among the saved ones. With none
that fits, it starts at the files' ends, after a gap. Nothing is synced: offsets from before the host's
restart are not trusted, since the files themselves may have lost lines.

## Telling files apart

Release 0.4.0 knew a file by its inode, its first 256 bytes and the 256 before its offset, and took other files for copies by the same bytes.
Three testers, which are models, found separately that this loses lines in plain use ([N7400](bugs/N7400-log-agent-guesses-which-file-is-which.md)).
They found eleven more ways to lose or repeat lines. All came from a guess, or from a file that had no mark. The rule is now: **pass over bytes
with no gap only on proof, and never relay a line that may have been relayed.**

| Question | Answered by | In |
|---|---|---|
| Is it the same file? | A descriptor that is held. After a restart, the inode and the time of birth | `WatchedFile`, `FileId` |
| Does it still have what was read? | Its first and last events, which have their times in them, and 4 KiB at each edge. They are checked after each read | `LogFile.proof` |
| Is it a copy? | It has another's first event, and that one's proof or the other way round | `RepeatedLines.passKin` |
| May a line be a repeat? | Its file may have been made from another, which has relayed events both no earlier and no later | `RepeatedLines.sieve` |
| Did a file come and go unseen? | A new compressed file that no followed file accounts for | `Archives` |
| Did one come and go while the agent was down? | A folder with a new time and the same logs | `FolderStamp` |
| Where is a log that was deleted unwatched? | Among the descriptors in `/proc` | `DeletedFiles` |
| Can a deleted file still grow? | The kernel refuses a lease while it has a writer | `PinnedFile.writers` |
| And if it will not say? | A watch that outlives the descriptor, and tells of each write and of the end | `ReleasedFiles` |

Watching is apart from reading. `WatchedFiles` lists and holds files and knows no offsets, so a second thread runs it while a call waits, and it
outlives a batch that fails. What it has seen beyond the cluster's marks is saved too. `FileChanges` compares marks with files before every
batch, so a restart takes the same path as any batch.

### Repeats

| Option | For | Against |
|---|---|---|
| Relay all, in a gap that allows for repeats, as `delayed` does | No sieve | A new cause on the wire, which nodes of 0.4.0 refuse. Old repeats would be late events, each a suspect, so they need a sieve anyway |
| Hashes of the lines that were relayed lately | Exact for equal bytes | An edit changes the hash. They would have to be saved with each batch: 1.6 MB at 200,000 lines a second |
| **Leave out what may be a repeat, in an ordinary gap** | No line ever counts twice, on any release of the nodes. A line keeps its time through any edit, and two numbers for each file are enough | A new line that shares its time with the old ones is left out too. It is in the gap |

A hash of all that was read would be a stricter proof. It was not built: each restart would read every log from its start while rules wait, and it cannot be
checked at each read.

### What the fault test found in this design

`LogFaultsPropertyTest` failed in 15 of its first 100 seeds.

- A file that was renamed to `.bak` or moved to `olddir` before its first reading had forgotten its first name, so nothing tied it to its successor.
- A copy joined its original's family, but not the other way round.
- A copy of a trimmed file was read before the trim was noticed. A new file's first event is now looked for in the open files, and not only in their marks.
- Any file that had left the listing could account for an archive, which hid one that was never read.
- Doubting a whole family made gaps of ordinary renames for a second after a deletion. Only pairs of which one may come from the other are doubted now.
- `delaycompress` deletes `.1` and then renames the log to it, which looked like `sed -i`.

Two kinds of failure were the test's own, and are now the manual's statements: a file that goes before any look, and a copy under another name whose original
is edited before either is read. That leaves two files with no equal line and no tie, as two services would.

The test had come to let a line pass that arrived after its promise, if a gap covered it, and had 100 seeds of 30 rounds. It again allows no such line, and has 200 seeds of 60 rounds, which is more batches than it had in 0.4.0.
It also demands that the promise catches up in the end. No seed needed the exemption, nor did 120 others with 85 rounds.

## The first start

See [N7402](bugs/N7402-first-tail-withdraws-every-violation.md).

## Order

Processes that share a file write it in no certain order, so lines are in order only by their times, unless
`--one-producer` says otherwise.

## Measured

In three runs of `examples/logs`, the last at `c961117a`, all 230, all 187 and all 225 planted bugs were violations, and no violation or suspect was false.

`bench/tail RATE 20` pins the agent to one core of a machine of 32 AMD EPYC cores, and gives the rest to three nodes and the writer. Lines have about 140 bytes, in four files, and every line is an event.
After 15 s of warm-up and 20 s at the rate, it pauses the agent three times for a backlog of 10 s, and times each until its last alert. Each row is one run. None missed a violation or had a false one.

| Commit | Lines/s | Alert's delay once due, p50 and p99 | Backlogs, thousands of lines/s | Lines for a second of the agent's CPU |
|---|---|---|---|---|
| `55a4f075`: one batch at a time | 200,000 | 0.42 and 0.59 s | 266, 258, 289 | 626,000 |
| `c308c369`: reads the next batch while one is in flight | 200,000 | 0.44 and 0.59 s | 267, 273, 281 | 599,000 |
| `68e0b94c`: one batch at a time again | 200,000 | 0.41 and 0.56 s | 258, 291, 289 | 655,000 |
| `c308c369`, while the host withheld 68 CPU-seconds | 300,000 | 4.3 and 6.2 s: it fell behind | 184, 186, 227 | 478,000 |
| `03fe18eb`: files are told apart by proof | 200,000 | 0.42 and 0.57 s | 251, 279, 286 | 552,000 |
| The same | 200,000 | 0.43 and 0.60 s | 212, 217, 225 | 558,000 |

The host withheld 1 CPU-second from each run of `03fe18eb`, and the writer reached 197,000 lines/s. A third run was left out for lack of time. A line took 18% more of the agent's CPU than at `68e0b94c`, which ran on another machine.

Reading ahead was meant to raise the rate of a backlog. It showed no gain, and was removed. The agent's core is under half used at that rate, so the limit is elsewhere. It has not been profiled.
With the three nodes on two busy cores, backlogs went at 90,000 to 162,000 lines/s.

## Left

- A file that comes and goes wholly between two listings, and is not compressed, may leave no trace, and is then no gap ([N8601](bugs/N8601-a-log-comes-and-goes-while-the-agent-is-down.md)). The same goes for
  a file with no event so far that is written, truncated with no copy, and written again ([N6057](bugs/N6057-empty-log-file-is-written-and-emptied.md)).
- Compressed files are not read.
- A writer that the agent may not inspect, and that keeps a log which was deleted while the agent was down: [N7406](bugs/N7406-log-is-deleted-under-its-writer-unwatched.md).
- The gap of a truncation is explained as "an event that was refused as late". Only the agent's log names the file.
- Each listing still looks at every rotated file. With 3,000 idle ones a step took 40 to 120 ms on crowded cores, against a period of 100 ms.
