# N1080: with events of over 64 parents in one pass, a rule could stay at its cut for ever

State: fixed

**Found by** `CostOfRacesTest`, when the sieve became the only path. One case ran for 14 minutes without ending.

**Cause.** Before a pass, the sieve hands the children of each parent that has an event to the engine. If one search takes more than a turn, the rule stays at its cut, and the next pass goes through the parents again.
Finished searches were remembered, but only the last 64. So the 65th pushed out the first, which then took a turn again, and so on round.
A node would have needed over 64 parents in one pass whose searches each took more than a turn.

**A wrong guess.** That each turn of an adjourned replay did the sieve's pass again. It does, but that was under 4% of the samples in the dearest case of races, and it ends.

**Fix.** A search is remembered at least until its rule has left the cut (`ChildSearch`).

**Test.** `CostOfRacesTest.norDoesOneWhoseParentsNeverBecomeBusy`, which has 100 parents, and now takes a second.
