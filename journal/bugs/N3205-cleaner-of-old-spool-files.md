# N3205: Python never leaves a spool whose old files a cleaner has deleted

State: open

**Found by** a tester, which is a model, at commit 6de7f98a, with `finds/feeds/cleaner_of_old_spool_files.py`. This is its account. No fix has been merged.

`cleaner_of_old_spool_files.py files`. Loss, as a gap that stays open. After the agent's restart, `emit` is true and nothing is sent. `problem` blames the agent.
**Cause.** `Spool.is_intact` looks only at the log, and the agent passes over a folder without `source.json`. **Fix.** Look for that file, as Go does.
The case `socket` passed, and the case with no name was not run.
