# V18: a failing event that was itself dropped or late was not even a suspect

State: fixed

**Found by** a model that tried the documented limits.

**How it showed.** An `open` on a locked door that arrived late gave only the notice that an event was lost. No default destination takes those.

**Cause.** `Judge` reported every drop in one way, without asking whether the dropped event's own step fails.

**First fix.** If that step fails, the verdict is a suspect with the `fail` message. A late event is tried in the state that it met at its own time (N61), which `Hindsight` finds:

- A row that has moved on tells of the state in which it opened.
- A source's late events usually follow its silence, and that gap is known from its start. So for 5 minutes the rule notes each instance that an event ends, in a state where a silent type fails.
- Where the state is forgotten and the event's type can fail, the binding is reported as `inconclusive`. Before, it had no verdict at all.

**Tests.** `GapsInRacesTest.aDroppedOrLateEventThatBreaksTheRuleIsASuspect`, `LateFailuresTest`.

**Cost.** Destinations that take suspects get these too. A noted end takes about 130 bytes, and checkpoints have one more map. More late events name their binding.

**What that left.** The guilty binding is named, but is no suspect, if its instance timed out, or if the source was a newcomer or stayed silent for over 5 minutes.

Take one door that was locked and unlocked, and one that never was. Neither has a row, so only a record of ended instances tells them apart. A late event may be of any age and any key, so that record needs a bit or more
for every instance that there ever was, and no bounded memory holds it. For recent ends a record is possible, at a price:

| Course | Outcome |
|---|---|
| Note ends at all times, for 20 s, and at most 20,000 for a rule in a shard | Built, and it passed the known bug. It was undone for [N284](N284-recent-ends-fill-the-memory.md) |
| A filter of fixed size, which errs towards a suspect | It has the same cost in time. What it wrongly has would depend on how shards are cut, and so would verdicts |
| Call both doors suspects | It is the safest for the guilty one, since default destinations hear no plain notice. But nearly all late events would be suspects, which is N61 |

No answer is false: both doors are `inconclusive`. For recent ends this is a choice of costs, and not a proof that no fix exists.

A reviewing model did not accept the count of bits as a limit, since the product can keep state on disk. A record there was not tried.

**Fix.** The third course: [W22](W22-late-failures-reach-nobody.md) calls both doors suspects, and deletes `Hindsight`.
