# L18: after a change, JSON that old instances needed was answered for and ignored

State: fixed

**Found by** a model's review of the feeds, and by a model that tested rule changes, both on real processes.

**How it showed.** The new files dropped `release`. A hold that was open under the old text was then released from Python or over HTTP, the answer said
`"ignored":1`, and the hold was a false violation. A removed field, or an `int` that became a `decimal`, made each event a drop for the old text. A
Kafka backlog from before a change of `from` was ignored. The Java emitter had none of this, since it sends its own declarations.

**Cause.** Nodes decoded JSON by the newest files alone, while replaced versions keep the declarations that they had.

**Fix.** `DeclarationHistory` gives each spelling, for each stretch between two changes, a list of declarations to try: the fields of every running
version together, then only the required ones, and last what the files of that time require. The decoder picks the stretch by the line's time. Only
the last declaration can refuse a line, so nothing is refused that was taken before. The choice is now for each line, where it was for a whole post.

One line cannot be logged under two names. If an event is renamed and keeps its spelling while the old text still runs, the line is applied under the
new name, and is a gap for the old one: with its keys over HTTP, and without from Kafka.

**What lost.** Routing the new name to the old version's type looked simplest. But frontiers are by name, so such an event could have come behind
the old name's frontier. Writing a marker value for a missing field into one wide schema would have taken the least `int` for a missing one.

**Tests.** `JsonAcrossChangesTest.oldInstancesStillGetTheEventsAndFieldsThatTheNewFilesLack` and
`anEventThatIsRenamedUnderItsSpellingIsNoViolationOfTheOldText`, and `RelayedEventsTest.aBacklogIsReadByTheSpellingsOfItsOwnTime`.

**Cost.** While an old text runs, fields that only it has are logged, and a line may be tried up to five times. A wrong line of a type that only an old
text still uses now gets 400, where it was ignored. No format changed.
