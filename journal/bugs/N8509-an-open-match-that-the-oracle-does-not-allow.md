# N8509: a look-up reports an open match that the oracle does not allow

State: open

**Found by** seed 15000850047 at fe52222f, which breaks `NO_NEEDLESS_DOUBT` in `checkOpenMatches`.

**How it shows.** `steady_r2` says that the match of a posted `steady_e3` at 33.9 s is not certain, with the cause `unsure`. The shards are overloaded, but no other fault has begun. The oracle knows no race, loss or gap for that binding.

**Cause.** The product's. A tag from the future had lifted one source's stamps by up to 0.8 s, so five of its origins under one key raced with one of another source. The last of the five surely followed them all.
But a key keeps three origins, and the oldest two become one. If those are of two sources, that one has the later end of their bounds and no source, so nothing shows that it came before the last.

In that rule doubt never times out, so a failure of the key 29 s later was a suspect too.

| Option, weighed by reading | Why not |
|---|---|
| Merge two of one source, and keep the other | The newest but one would lose its fields, so plain races of two origins would doubt more keys |
| The same, with a fourth origin | It is sound, but mends only one source against one other event. After an outage all sources have wide bounds |
| Store with a merged origin how late its other sources' events were | It mends the kind. But it changes a stored format, and the engine knows no level above the second |

**Test.** `IndirectDoubtTest.alsoIfThereAreOverThree` is expected to fail, and the case before it passes with three. The seed is in `seeds.csv`.
