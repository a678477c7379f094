# The testers' scripts of backlogs, records and tools, run again

Three models tested 0.4.0 on real processes, and left a script for each find. Each was run again alone on four cores, of a machine whose other cores were busy.

| Script | At e1f756ab | Since |
|---|---|---|
| `twin_never_takes_its_leaders_state`, `trailing_twin_never_takes_the_state` | Failed | [N8451](bugs/N8451-a-twin-with-dear-rules-never-copies.md) |
