# N333: the gap of a refused post without readable keys lay at the wrong time

State: fixed

**Found by** two models, each reading and then running real nodes. One called the case of a tag N343.

**How it showed.** False violations that stood, in three ways:

| The refused event | Its gap |
|---|---|
| Was in the backlog of a silent source | Began at the frontier, which had run on. The silence was then found empty, and its suspects were released |
| Had an own time that was ahead of the cluster | Ended at its arrival |
| Had a tag that was ahead | The same |

**Cause.** The gap ran from the frontier to the arrival. Neither bounds such an event.

**Fix.** For a source with an open gap it starts where that does, and is logged at once and as part of it. With own times it ends 1 s after the arrival. So it does if the body was not read, or has the word `after`. The first form caused [N421](N421-timeless-line-blinds-every-key.md).

**Test.** `PostedTimesTest.aRefusedBacklogOfASilentSourceKeepsItsSilenceInDoubt` and `aRefusedEventMayBeAheadByItsOwnTimeOrItsTag`.

**Cost.** Such gaps are 1 s longer. A source that is silent cannot mend a post without leaving doubt.
