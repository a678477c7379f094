# N2415: refused posts and planned restarts give needless or misnamed gaps

State: open

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/http/refused_post_is_misreported.py`, `finds/http/planned_restart_blinds_posted_types.py`. This is its account. No fix has been merged.

- **A 400 for a wrong field has the cause `late`** (misleading), for which the runbook says to raise the delay.
  `refused_post_is_misreported.py cause`, 3 of 3. `RefusedPosts.logKeys` logs a `RefusedEvent`, which has no reason.
- **A post that is mended by adding `max_delay_ms`, as its 400 asks, stays a gap** (needless suspect). The same script, `mended`,
  3 of 3. `RefusedPost.eventOf` leaves the time out for the first try only, so the two never match.
- **A planned restart** with no post under way makes `delayed` gaps, and a rule without timers then gives suspects.
  `planned_restart_blinds_posted_types.py`, 2 of 2. Give the lease up at SIGTERM.
- `alerts --rule` with a name that no rule has prints nothing and exits with 0. No script.

A fifth, in which a record of two events moved the next past its deadline, is fixed (N2302).
