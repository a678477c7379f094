# N2415: a record of two events moves the next past its deadline, and four smaller faults

State: open

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/http/record_of_two_events_moves_the_next_past_its_deadline.py`, `finds/http/refused_post_is_misreported.py`, `finds/http/planned_restart_blinds_posted_types.py`. This is its account. No fix has been merged.

- **A record that becomes two events moves a bridge's next event by 1 ns** (false alert, rare combination). With `error_ms=0`, an event of the same
  instant in the next post then misses a deadline that it met exactly. `record_of_two_events_moves_the_next_past_its_deadline.py`, 2 of 2. Read:
  `lastNs += 1` in `PostIntake.acceptOwnTimes`, and likewise in `Relays.writeInOrder`. Number events apart from records instead.
- The three faults of posts are fixed: see [N2416](N2416-refused-posts-and-planned-restarts.md).
- `alerts --rule` with a name that no rule has prints nothing and exits with 0. No script.
