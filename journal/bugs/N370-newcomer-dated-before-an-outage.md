# N370: a newcomer's events were put before an outage that they followed

State: fixed

**Found by** a model that traced [N250](N250-newcomer-late-after-a-guess.md), with a scripted run of the simulator. It was not tried on real processes.

**How it showed.** A door was locked, and every machine lost power. An application started in the outage, and unlocked it. The machines came back with their wall clocks behind, as after a flat battery, and no emitter had run on.
The unlock was dated before the lock, so opening the door was a false violation. That happened whether the unlock was accepted or refused as late.

**Cause.** A new source dates its first events by counting back from the cluster's time. The gap for a guess held only the types of rules that measure time, on the view that lost time changes no order. It does for events that are counted back across it.

**Fix.** A guess now says where the times that were used before the outage end: 2.5 s after the latest that any node had saved (`Guess`). A new emitter, or an agent's new log, that may bring events from before then gets a `clock` gap of its types.
The gap starts no earlier than what the lane has not judged, if any of that stretch is left. What is earlier is late, and withdraws by its keys as before. A clock that may have been paused counts like an outage, up to the guess.

A gap for every newcomer that began before the guess was simpler. But it would have put all rules in doubt whenever applications boot faster than the cluster, though every wall clock is right.

**Test.** `NewcomerAfterAGuessTest`.

**Cost.** Clock readings, heartbeats and the file `clock` have three more numbers.

The first form missed agents' logs, which was [N440](N440-agents-newcomer-dated-before-an-outage.md).

## A guess that is ahead

The first fix left the mirror image. A source starts before the outage, and is cut off until after it. If the guess is *ahead*, its events are dated too late, and look just like those of a source that started in the outage.
`NewcomerAfterAGuessTest.norDoesOneFromBeforeTheOutageThatIsDatedInIt` showed a false violation, with wall clocks that came back 30 s ahead.

Only a gap for both covers that, so the simpler rule that was rejected above now holds: any newcomer with events from before the guess is a gap. The price falls only on a restart of every machine with no emitter running,
which is already a gap for rules with timers, and the same dismissal ends both. The two cases that demanded no gap for a source that started *in* the outage now demand that of one that starts after it.

**Left.** Posts with their own times and Kafka's records are believed, within the error that their source states. That is one of the README's limits, and holds for hosts whose clocks come back wrong too.
