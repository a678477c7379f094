# N2415: a record of two events moves the next past its deadline, and four smaller faults

State: open

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/http/record_of_two_events_moves_the_next_past_its_deadline.py`, `finds/http/refused_post_is_misreported.py`, `finds/http/planned_restart_blinds_posted_types.py`. This is its account. No fix has been merged.

- **A record that becomes two events moves a bridge's next event by 1 ns** (false alert, rare combination). With `error_ms=0`, an event of the same
  instant in the next post then misses a deadline that it met exactly. `record_of_two_events_moves_the_next_past_its_deadline.py`, 2 of 2. Read:
  `lastNs += 1` in `PostIntake.acceptOwnTimes`, and likewise in `Relays.writeInOrder`. Number events apart from records instead.
- **A 400 for a wrong field has the cause `late`** (misleading), for which the runbook says to raise the delay.
  `refused_post_is_misreported.py cause`, 3 of 3. `RefusedPosts.logKeys` logs a `RefusedEvent`, which has no reason.
- **A post that is mended by adding `max_delay_ms`, as its 400 asks, stays a gap** (needless suspect). The same script, `mended`,
  3 of 3. `RefusedPost.eventOf` leaves the time out for the first try only, so the two never match.
- **A planned restart** with no post under way makes `delayed` gaps, and a rule without timers then gives suspects.
  `planned_restart_blinds_posted_types.py`, 2 of 2. Give the lease up at SIGTERM.
- `alerts --rule` with a name that no rule has prints nothing and exits with 0. No script.
