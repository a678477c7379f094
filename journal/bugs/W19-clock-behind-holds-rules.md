# W19: a client whose clock was an hour behind held up every deadline

State: fixed

**Found by** a model that tested posts on real processes.

**How it showed.** One HTTP client sent promises that were an hour old. With a source wait of 5 s, another client's hold had no verdict 28 s after its
deadline. No gap was open, and `sources retire` answered that the client was still heard.

**Cause.** Any promise that rose was a sign of life ([N340](N340-long-delay-is-called-silent.md)), and so was any new record, even a refused one. The lane
held the source's types until its promises reached the frontier, an hour later.

**Fix.** For a source with its own times, `Watch.reached` counts a sign of life only if it is not behind what has been judged. Everything else follows from
the one clock of silence: the gap after the source wait, retirement after 2 s, and the time that a new primary inherits.

Two cases need more:

- A relayed log states its delay, and may be that far behind. So `--max-delay 40s` still works with a wait of 30 s.
- Every silent source is behind, since the frontier has gone on. It is awaited again if it had been quiet for a whole wait, or is within one wait of the
  frontier. A wrong clock meets neither condition until it is put right.

| Weighed | Why not |
|---|---|
| A second timer, for being behind | It would need its own note in the log, and its own case in `retire` and `status` |
| Await a silent source again whenever it is heard, as before | The rules would stop for 30 s, jump, and stop again, for ever |
| Count any promise that is within one wait of the frontier | A source that is 59 s behind would hold rules for 59 s, and one that crawls, for ever |
| Refuse an old promise | A source that returns with a backlog starts with one |

**Tests.** `PostedBridgesTest`: a clock that is an hour behind, with and without events, and is then put right; one that steps back; retirement; and a source
that is 25 s behind and is never silent. `LaggingBridgeTest.aBridgeWhoseClockIsAnHourBehindHoldsUpDeadlinesOnlyForTheSourceWait`.

**Cost.** A Java or HTTP bridge that starts more than the source wait behind, and stays so, is silent and has its events refused. It needs a longer
`--source-wait`. One that falls behind while it is awaited is not affected. A source that stays behind gets one more wait after a failover, a new
connection or its retirement.
