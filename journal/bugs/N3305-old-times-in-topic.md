# N3305: old times in a topic hold rules up, with no gap

State: open

**Found by** a tester, which is a model, at commit f42c316b, with `finds/relays/slow_clock_holds_rules.py`, `finds/relays/dead_producer_holds_rules.py`. This is its account. No fix has been merged.

**No alerts.** The script stops at about two minutes. By the code it goes on for as long as the times stay old.
- `slow_clock_holds_rules.py`: a producer's clock is an hour behind, and it beats every 5 s. **New: 0.2.0 gave the verdict after 30 s.**
- `dead_producer_holds_rules.py`: the producer is dead, and an undeclared record with an old time comes every 5 s. Not run on 0.2.0.

**Cause.** `Standstill.isCatchingUp` takes any old record for a backlog, and `PostedSources.catchesUp` skips the test in `SourceWatch.reached`.
**Fix.** Credit no record that is older than what has been proved or judged.
