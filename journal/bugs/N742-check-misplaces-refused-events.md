# N742: the simulator's check misplaced refused events

State: fixed

**Found by** the simulator. The verdicts were right.

| Seed | What it showed | Cause | The check now |
|---|---|---|---|
| 97002615 | `NO_SILENT_MISS` | The cluster's guess of the time was 44 s behind. A newcomer counted back from it, and its refused event had a gap and a suspect at that time. The check looked 44 s later. It did the same for an own time that was refused as ahead of the guess | Also works out the time by the guess, and there takes only a gap of that very source. Doubt in that event's slice may begin then |

**Test.** That seed passes with no excuse. A second change to the check was undone: see [N745](N745-a-stale-clock-refuses-a-tag.md).
