# H3: untagged hand-offs filled the memory with no live instance

State: fixed

**Found by** a model's stress test on real nodes.

**How it showed.** Two sources start and end each instance within their error bounds, with no tag. In another order the instance would still be live, so each binding is kept.
The memory filled, and a checkpoint then exhausted the heap. Once kept races were saved in pieces (L7) no node died, but the cluster refused events.

**Cause.** What races keep counted in the memory for instances, and could not go to disk.

**Fix.** When half of that memory is in use, kept bindings are packed in pages that never change (`SpillingMap`, `Archive`). Those are among the engine's own pages, so the code that sends idle rows
and their index entries to disk takes them too. An event, a parent's event or a due time brings a whole page back. A checkpoint reads the pages where they are, and a restore packs as it goes.
When many are due at once, time goes on 128 pages at a time: the first version brought back 1,024, which was its peak.

**Rejected.**

| Way | Why not |
|---|---|
| Forget a binding whose other order could only fail sooner | A later timeout of that key would be a violation where it must be a suspect |
| Forget it where a `new key` started the instance | `new key` must change no verdict without gaps |
| A filter of fixed size in place of the bindings | Its false hits would doubt healthy keys, and would depend on how shards are cut |

**Tests.** `CostOfRacesTest.handOffsThatLeaveNoInstanceGoToDiskAndAreStillKnown`: 100,000 hand-offs peak under 5 MB, and took 17 MB. It replaces a known bug that counted kept bindings in an engine with no limit on its memory,
which only forgetting them could have met. `EveryTruthPropertyTest.norOnTurnsOrMemory` compares an engine that has no memory at all. On real nodes of 512m, 500,000 hand-offs with keys of 400 bytes pass.

**Cost.** No format changes. Such a binding takes disk, and a few bytes of memory, until its instance would have timed out, as a live instance does. So there is still a limit, which is that of live instances.
A parent's event brings back all its kept children together.
