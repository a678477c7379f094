# N2708: a backlog from before 32 changes was acknowledged and thrown away

State: fixed

**Found by** a tester, which is a model, with `finds/teams/backlog_across_32_changes_is_ignored.py`.

**How it showed.** One team changed a `from`, and another made 33 edits. A timely event in the old spelling got `ignored: 1`, with no gap, and its hold was a violation.

**Cause.** Nodes read JSON by the last 32 changes only, whatever those touched.

**Fix.** Every change of a declaration is kept. A limit by time would need the least frontier, which a node does not know, and a relay may be any time behind.
Keeping all changes for all events would cost changes times events, so `SpellingFamily` keeps them apart for each spelling.

**Test.** `ReadingsTest.aBacklogIsReadByItsOwnSpellingsHoweverManyChangesFollow`.

**Cost.** The table by which a relayed batch is read grows with each edit of a declaration. That was not measured.
