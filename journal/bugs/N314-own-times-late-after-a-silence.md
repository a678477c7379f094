# N314: a failover forgot that a silent source had returned

State: fixed

**Found by** the simulator, in seed 94005031. It was not tried on real processes.

**How it showed.** A source whose own times lag by 385 ms was cut off for longer than the cluster waits. It came back and was answered, but its events of the next second were refused as late.
Each refusal was reported as a gap, and no accepted event was lost.

**Cause.** The lane had heard the source, and waited for it again. But it logged that only once the source had caught up and its gap ended. The lane failed over in between, and the new primary took the source for silent, and let the frontier run on.
So a fault of the cluster made a watched source's events late. That holds for any source with a backlog, and not only for own times.

**Wrong guess.** The oracle was suspected, since the lag exceeds the 300 ms by which the frontier trails. But that explains 85 ms of refusals, and there were 700.

**Fix.** The lane logs when a source with an open gap is heard again, and when it is given up again (`Note.Returned`). The oracle is unchanged.

**Test.** `ReturningSourceTest`, and the seed in `seeds.csv`.

**Cost.** One more kind of note, and one more field in a lane's head.
