# N742: the simulator's check misplaced refused events

State: fixed

**Found by** the simulator. In both seeds the verdicts were right.

| Seed | What it showed | Cause | The check now |
|---|---|---|---|
| 97002615 | `NO_SILENT_MISS` | The cluster's guess of the time was 44 s behind. A newcomer counted back from it, and its refused event had a gap and a suspect at that time. The check looked 44 s later. It did the same for an own time that was refused as ahead of the guess | Also works out the time by the guess, and there takes only a gap of that very source. Doubt in that event's slice may begin then |
| 121000333 | `NO_FALSE_VIOLATION` | A suspended source with its own times refused a tag that was over 1 s ahead of its clock. The check let that tag lift the source's next dropped events past a `hold`. They were before it by their own times, and in true time | Lets no such tag lift anything |

**Wrong guess.** That a dropped record's bound had been clipped in the second. Its source's times were exact.

**Test.** Both seeds pass with no excuse.
