# V18: a failing event that was itself dropped or late was not even a suspect

State: partly fixed

**Found by** a model that tried the documented limits.

**How it showed.** An `open` on a locked door that arrived late gave only the notice that an event was lost. No default destination takes those.

**Cause.** `Judge` reported every drop in one way, without asking whether the dropped event's own step fails.

**Fix.** If that step fails, the verdict is a suspect with the `fail` message. A late event is tried in the state that it met at its own time (N61), which `Hindsight` finds:

- A row that has moved on tells of the state in which it opened.
- A source's late events usually follow its silence, and that gap is known from its start. So for 5 minutes the rule notes each instance that an event ends, in a state where a silent type fails.
- Where the state is forgotten and the event's type can fail, the binding is reported as `inconclusive`. Before, it had no verdict at all.

**Tests.** `GapsInRacesTest.aDroppedOrLateEventThatBreaksTheRuleIsASuspect`, `LateFailuresTest`.

**Cost.** Destinations that take suspects get these too. A noted end takes about 130 bytes, and checkpoints have one more map. More late events name their binding.

## Sources that nobody knew to be silent

A newcomer's late event met no noted end, so the guilty binding was named, but was no suspect.

**Fix.** Ends are now noted at all times, for 20 s: those by an event that does not itself fail, in a state where some type always fails. A rule keeps at most 20,000 in a shard, so healthy traffic cannot fill the memory.
`GapsInRacesTest.alsoIfNobodyKnewThatItsSourceWasSilent` fails without that.

**Cost.** Such an end takes 2 to 3 µs on a busy machine. For `no open after lock until unlock`, where every second event was one, the engine went from about 0.4 to 1.2 to 2.6 µs an event. Rules with no such line pay nothing.
A rule keeps up to 2.2 MB in each shard. Past 20,000, which ends are known depends on how shards are cut.

**What failed.** A rule that is watched at all shared no rows with other rules, which `SharedRowsTest` noticed. Watching ends needs only each key's order, so those rules now share again.

**Left.** The guilty binding is named, but is no suspect, if its instance timed out, or ended longer ago than that. Take one door that was locked and unlocked, and one that never was. Neither has a row, so only a record of
ended instances tells them apart. A late event may be of any age and any key, so that record needs a bit or more for every instance that there ever was, and no bounded memory holds it. How far back a bounded record reaches is a choice of costs:

| Course | Why it was not taken |
|---|---|
| Note the ends by timers too | Nearly every instance of the commonest rules ends so. They would run several times slower, and 20,000 ends would cover a few milliseconds |
| Call both doors suspects once the record is too short | It is the safest for the guilty one, since default destinations hear no plain notice. But nearly all late events of a backlog would be suspects, which is N61. No answer is false either way: both doors are `inconclusive` |
