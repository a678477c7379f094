# N8509: a look-up reports an open match that the oracle does not allow

State: open

**Found by** seed 15000850047 at fe52222f, which breaks `NO_NEEDLESS_DOUBT` in `checkOpenMatches`.

**How it shows.** `steady_r2` says that the match of a posted `steady_e3` at 33.9 s is not certain, with the cause `unsure`. The shards are overloaded, but no other fault has begun. The oracle knows no race, loss or gap for that binding.

**Cause.** Not traced. It may be the oracle's mistake. The seed's earlier `delayed` gap ([N8506](N8506-a-prompt-repeat-is-taken-for-an-overtaken-post.md)) may have hidden it.

**Test.** None but the seed.
