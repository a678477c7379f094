# N2301: a bridge was held to promises that it never made, and its events were moved with narrow bounds

State: fixed

**Found by** models testing the emitters and the HTTP interface on real processes.

| Script in `finds/` | How it showed | Cause |
|---|---|---|
| `emitters/bridge_moves_old_event_to_now.py`, `bridge_lift_hides_a_violation.py` | A bridge read one table 4 s behind another. 29 of 40 timely orders were violations, and a true one had no verdict | The emitter took each sent record for a promise, and cut the next record's lift to that |
| `http/rules_pass_a_bridges_promise.py` (N2405) | A timeout was reported while the stated promise was still before the hold | The lane took the last event's time, less 1 s, for a promise. With `error_ms=0` a lift had no bound at all |
| `emitters/bridge_future_row_moves_later_events.py` (N2303) | After a row from the future, all later events were moved ahead or refused | The promise that was made of that row was kept for good |

**Fix.** A source with its own times has only the promises that it states, in the lane (`Source.impliedPromiseNs`) and in the emitter. `BridgePromises` remembers where in the ring each was made, so that a backlog still carries promises as it is sent.
Every lift is in the event's bound, unless the time is exact and only a tag lifted it. A promise that is over 1 s ahead is ignored.

| Weighed | Why not |
|---|---|
| Refuse events that are out of order | Commit order with start-of-transaction times is plain use, and small disorder only needs a bound |
| Sort events in the lane | A source's order is part of the contract, and the lane would have to hold events until the promise |
| Cut a wild promise to the present, once | A bridge that is behind would still have its backlog refused |

**What went wrong on the way.** A new primary had taken a bridge's last event for its promise, and now knew only the frontier. Seed 770412 showed a `died` gap that began seconds too early, so the lane logs the promise that comes with events.

**Test.** `BridgesTest.anEventThatIsRelayedOutOfOrderKeepsItsTrueTimeInItsBound` and `aPromiseFromARowOfTheFutureHarmsNoOtherEvent`, and `PostedBridgesTest.rulesDoNotPassAPromiseWhateverEventsFollowIt`.

**Cost.** A bridge that sends events and stops promising now goes silent. Disorder of over 1 s is a `clock` gap. No format changes: the primary decides all this before it writes the log.
