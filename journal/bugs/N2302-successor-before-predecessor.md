# N2302: a bridge's successor was sorted before its predecessor, and took over types that it lacked

State: fixed

**Found by** models testing the emitters, the HTTP interface and teams on real processes.

| Script in `finds/` | How it showed | Cause |
|---|---|---|
| `emitters/bridge_restart_swaps_equal_times.py`, `http/bridge_successor_reorders_events_of_one_instant.py` (N2404) | At every other restart, two rows of one transaction were judged in reverse, as a plain violation | Ties go by incarnation, and exact times never race |
| `teams/team_reaches_past_its_own.py bridge` (N2705) | Another team's bridge of the same name ended the wait, and the ledger's rule failed falsely | A successor was known by its name alone |

**Fix.** The lane lifts a bridge's first event past the last event of an earlier one of its name, and the lift is in its bound (`Bridges.startOf`). If the predecessor's last events arrive only afterwards, as from an adopted spool, that instant is a `clock` gap.
A successor must share a type with its predecessor. For the types that it lacks, a paused source stays in the predecessor's place.

| Weighed | Why not |
|---|---|
| Tell the successor its predecessor's last time in the welcome | It needs a new message, and does not help released emitters or posts |
| Give successors rising incarnations | Clients choose them, and hosts share no counter |

The 1 ns that a record of two events adds to the next post (`http/record_of_two_events_moves_the_next_past_its_deadline.py`, of N2415) is now in that event's bound too, so it blames no event that met its deadline exactly.

**What went wrong on the way.** The lift made a repeated event look like progress, which brought back [N667](N667-bridge-repeats-an-event.md). `repeatsUntilNs` now moves with the lift.

**Test.** `BridgesTest.aSuccessorsEventComesAfterItsPredecessorsOfTheSameTime`, and `RedeployedBridgeTest.aBridgeOfTheSameNameAndOtherTypesIsNoSuccessor` and `aTypeThatTheSuccessorLacksIsStillAwaited`.

**Cost.** One pass over the lane's sources for a bridge's first event. A type that a new version of a bridge no longer relays stays awaited until it is retired.
