# Splitting inside a hot key

With shards cut only between accounts, the shard that has the hot account sets the cluster's ceiling. Positions put an
account's holds, and the events that only read its state, at different points inside the account's range. A split at the
median step can then fall inside the account, with no list of hot keys.

[`hot-keys/HotKey.java`](hot-keys/HotKey.java) cuts positions at 32 quantiles of their steps, either anywhere or only
between accounts, and times each shard's ordering and steps. The ceiling is one core divided by the busiest shard's cost.
It is a bound worked out from one thread's CPU time, not a rate that a cluster ran at. One run each, on a shared VM under
heavy load, with 1M open holds.

| Rules | Hot share | Cuts | All shards, ns an event | Busiest | Ceiling, M events/s |
|---|---|---|---|---|---|
| The four | 30% | Between accounts | 855 | 91 | 11.0 |
| The four | 30% | Anywhere | 849 | 29 | 34.2 |
| The four | 60% | Between accounts | 816 | 179 | 5.6 |
| The four | 60% | Anywhere | 865 | 30 | 33.7 |
| With the running total | 30% | Between accounts | 962 | 130 | 7.7 |
| With the running total | 30% | Anywhere | 952 | 63 | 15.8 |
| With the running total | None | Anywhere | 907 | 31 | 32.6 |
| The running total alone | 100% | One shard | 194 | 194 | 5.1 |

Splitting inside a key costs nothing in total, and leaves the ceiling to the number of shards. The running total is the
exception: every event changes it, so it stays on one thread.

Since the sieve, a cut inside a key with a total [costs 17% and relieves nothing](where-the-time-goes.md#cutting-beside-the-hot-account-which-was-kept). So a key that fits in one piece now stays whole.

We expected the hot account to need splitting at 2M events/s. It does not: it takes about a quarter of a core there. The
mechanism matters from about 5M events/s, or for an account whose holds outgrow a shard.
