# H6: edits of rules, many source names, and a release exhausted the heap

State: fixed

**Found by** a model that stress-tested real processes.

**Causes.** Every compiled program that was ever in force stayed on the heap, and each holds all the versions before it. A release listed all that a gap
had held back on the heap, and then made all its verdicts at once.

**Fix.** A node keeps about three programs. Maps of bindings keep only a hasher, and trackers and markers no longer keep the program that they began with.
`BindingMap.choose` lists bindings off the heap, and their verdicts wait in the queue that L7 added. The names needed nothing beyond the fix of L6.

**The wrong guess.** The first fix mended the cache and the maps, and frequent edits still killed a node. A heap dump showed a lambda, a scratch row and a deferred route, each of which held one old program for every rule.

**Tests.** `BindingMapTest.aMapKeepsNoProgramInMemory` and `chosenBindingsWaitOffTheHeapAndComeInOrderWhileTheMapChanges`. The three holders from the dump have no
test of their own. The four reproductions on real processes passed once each.

**Cost.** A copy that is several changes behind may compile a program again. Not measured.

**Later.** Another holder of old programs came in unnoticed, and retired versions were far larger than thought: [W5](W5-edits-fill-the-heap.md).
