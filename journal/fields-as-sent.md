# Reading one JSON line for several texts

**The problem.** A line is logged once, by one list of fields, but old texts and teams each need their own fields, perhaps with other types. Nodes tried a ladder of readings: all the fields, then all but each one, then each text's alone.
Every repair added a step, and two wrong values still cost other texts their verdicts ([N4101](bugs/N4101-third-team-loses-its-field.md)).

| Option | Outcome |
|---|---|
| A reading for every subset of the fields | 2^n readings |
| Logging a misfit as absent | It needs no new format, and is right for a required field. An optional one would give a false `not has(x)` |
| A third value of the presence byte | Events whose fields match are passed on unread, so the engine would take it for "present" |
| Logging the raw JSON, and parsing it for each text | The most general. It moves parsing, sums and paths into the shards' feeds |
| An *attempt* for each name and type that some text needs | **Chosen** |

An attempt is an ordinary optional field, named as in `fee?=int`, which has a value only if the member fits. The presence `fee?` says whether anything was sent. So a text gets the value, or absence, or a gap, exactly as if it had read the line itself.
Lanes need no change. There are now three readings, however many fields and texts: all the fields, those that are needed as optional ones, and the required ones with attempts. The first two keep ordinary lines as they were.

A node of 0.3.0 would ignore attempts and see a gap. That is safe, but twins would differ, so attempts are logged from level 3.

**What I got wrong.** A failed attempt at first fell back to the same member under another type. The random test then gave a `text` field the number 5, by way of another text's `key`.

No speed was measured. A line that fits the first reading, with no two types for one name, is logged as before.
