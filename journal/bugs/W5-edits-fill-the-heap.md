# W5: a dozen edits ran a node out of heap

State: partly fixed

**Found by** a model that stress-tested real processes. [H6](H6-edits-names-and-releases.md) had been marked fixed with no test of the whole.

**How it showed.** Twelve edits of 20 rules killed nodes of 512m, and so did seven edits beside 3,000 rules at 1g. A heap dump after nine edits had 73 MB live, of which ten programs held 62.

| Cause | Fix |
|---|---|
| `SpillingMap` kept the program that it was made with, and each version that had met a race had one. So every edit pinned a program | It keeps only the hasher |
| Each program compiled every version there had ever been. A replaced one gains lines with each later edit until it retires, so the ninth program alone was 15 MB, and not the 5 KB a version that H6 gave | Lines are spliced and compiled when they are first asked for (`SplicedRule`, `Route`) |
| Each engine analysed the races of every stopped version again at each change | Stopped versions are left out of races, and what was kept for them is freed |
| Versions retired every 10 s, but not while a change was pending. In a run of edits they piled up, each with more lines | Each change of rules also retires what has drained |
| A late event with an ancient time started a run for every stopped version | Only for those that were running at its time |

| Not used | Why |
|---|---|
| Sharing stopped versions between programs | A version leads to its event types, and those to all of that program's routes |
| One spliced line for all the periods in which it applies | It would renumber lines that stored state was made with |
| Forgetting stopped versions | A replay needs them until every checkpoint is past them, and a withdrawal for as long as their violations are stored. Their indexes are in every snapshot |

**Test.** `EditsAndMemoryTest` edits ten rules 34 times on a simulated cluster. It counts the programs that survive a collection, whatever holds them, and measures the heap. Before the first fix it found ten programs where two are allowed.

**Cost.** A shard compiles a version's lines on its own thread, at its first event after a change. Not timed.

**Old texts.** Thousands of small edits still ran every node out of heap, and would again at each start. The limit on the history counted table cells, and always let a small edit pass.
`RuleMemory` now also counts the texts that have been replaced, adjusted or removed. At one for each 128 KiB of the smallest node's memory it refuses any change but a removal, and says to raise `--memory`. Teams are refused at three quarters of that, so that an operator can still mend a rule.
`EditsAndMemoryTest.anEditIsRefusedOnceOldTextsFillTheirRoomButARemovalIsNot` covers it. So a node of 1g takes 8,192 changed rules, and one of 16g 131,072.

**Left.** Only more memory ends that refusal. The history still has each version's parsed text and its times: about 10 KB on each node, measured for a sliding window. So 10,000 changed rules take 100 MB of heap. Versions that cannot retire are [N760](N760-replaced-versions-fill-the-heap.md).
`EditsAndMemoryTest` has a case for the history, marked as expected to fail.

Quick edits also cost CPU. At each one, every copy works out `RuleShape` and `Deviations` again for each version that still runs, as stack samples show. A copy that is behind retires none, so its next edit costs more.
With 20 rules edited every few seconds on nodes of 512m, and about five busy threads for each core, two runs had edits 18 and 20 fail for a minute. The second was traced: that was the refusal of [N760](N760-replaced-versions-fill-the-heap.md), and checking was 79 s behind after 320 events. No node died.
On six cores shared with two other tests, all 80 edits came into force.

**The test counted the simulated disks.** Run alone, `EditsAndMemoryTest` measured exactly its bound of 16,384 bytes a version at 18d8358e, and 16,449 after N5250's fix, though it passed in the whole suite.
A histogram of the heap showed that a third was byte arrays. The simulator holds each file twice, in arrays that double, and a real node holds none. Less those, a version takes 11,339 bytes, which is the history above.
The test now takes the disks off, and its bound is 12 KiB. That leaves about 1,000 bytes more room than the old one did.

**It also counted dead space.** A full collection leaves garbage in regions that are nearly full: 64 to 268 KB in eight readings. In a JVM that had run no other test, classes that were loaded meanwhile left only 240 KB of the bound. That probably made it fail once.
It now adds up the live objects of a histogram, with the same bound.

**Why old texts are still kept.** Both ways were read through, and neither was built.

| Option | What it needs |
|---|---|
| The controller replaces the oldest changes by a base | The base must give every version, event type and change the index that logs and snapshots have for it, and carry renames, added fields and the splices of versions that still run. That is a new format of the map, and of backups |
| Nodes keep old texts as strings only | `Linker` goes through the whole history at each edit, and would parse it all again. It would have to go on from its last state, which every program shares today |
