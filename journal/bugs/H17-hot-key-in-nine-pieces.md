# H17: cutting a hot key into nine pieces exhausted two heaps

State: fixed

**Found by** a model testing scale on real processes, with 354 rules on one event. All 4 runs that cut in nine failed, and all 4 that cut in five or seven passed.

**Cause.** By reading, and not from a heap dump: each engine keeps arrays with a place for every event of a block times every rule that it matches, and a split multiplies the engines on a node.

**Fix.** A block ends at 220,000 matches.

**Test.** `MemoryUseTest.aBlockThatMatchesHundredsOfRulesTakesLittleHeap`. It was not run without the fix. The reproduction was run once after it, cut in nine, and passed: no node stopped,
and alerts were up to 13 s late on a busy machine. No test forces that cut.

**Cost.** Shorter blocks where an event matches hundreds of rules. Not measured.
