# N1242: an old disk made the cluster guess the time, after the wall clocks had been set

State: fixed

**Found by** seed 171000394 of the simulator, at `4f778539`. It is a needless `clock` gap, and no verdict was false.

**Cause.** One of two nodes came back with a disk from before all wall clocks were set ahead by 5 s. By that disk its wall clock had gained on the only running machine, which looks as if that machine had been paused.
No emitter told it the time within 2 s, so the leader called the time a guess.

**Fix.** The leader remembers each node's last running vote, and uses it in place of a disk that is older. A first try kept the votes for one term, and changed nothing: of two nodes, the leader's term ends when the other stops.

**Test.** `ClusterTimeTest.anOldDiskFromBeforeTheWallClocksWereSetIsNoGuess`, and the seed.

**Left.** A node that has not led since the clocks were set has no such vote, and still guesses.
