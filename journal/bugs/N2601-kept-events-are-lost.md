# N2601: restarts, drains and a lower age deleted kept events

State: fixed

**Found by** two testers, which are models.

| Script in `finds` | What was lost | Cause | Fix |
|---|---|---|---|
| `record/restart_deletes_kept_events.py` | All, on a node that was slow to start | The sweeper ran before the retention had been read from the map, and took it for off | It goes by the map that it is given |
| `record/rolling_restart_makes_hole_in_kept_events.py` (N2602), `teams/restarts_lose_kept_events.py` (N2715) | About 10%, in a rolling restart | Writers held 250 ms, and a backup never heard of a sealed segment's last commits | A copy that resigns ends its file, a stopping node waits for the sync, and a backup applies all up to the next segment |
| `teams/lowering_keep_events_deletes_new_events.py` (N2716) | Events that were seconds old | A file's end was guessed from the new age | The settings remember the last change, and how long files were before it |
| `teams/drains_lose_kept_events.py` (N2717) | All, after two drains | A drain knew nothing of them | At level 2 a draining node copies each file to two that stay, and leaves only once it has none |

A file's name does not say where it ends, so nobody knows which other node has the same entries. That is why a drain
makes two copies and not one.

A backtest or `events` whose start is missing, though the age should have kept it, now says so and exits with 3.

**Test.** Four cases of `KeptEventsTest`.

**Cost.** A drain takes as long as the copying, and may leave three copies. Before the upgrade is finalized, a drain
hands nothing on.
