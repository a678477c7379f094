# Checking that each withdrawal has evidence

## The problem

A withdrawal loses an alert. Testers found gaps that reached to 1970, back 7 days, and over other teams' types, and no check of the project's own had objected.
The simulator asked only that *some* fault of the rule had begun before the violation. `faultcheck` asked only that the slice could be in doubt. And no client in either stated a wait.

## What is checked

A withdrawal's reason says what the cluster learned: a source, types, a time, and whether the event is known. Both checks hold that to their own record, under `WITHDRAWALS_HAVE_EVIDENCE`.

| | The simulator | `faultcheck` |
|---|---|---|
| A known event | The slice has one of that type, within 1 s, that was lost or may be late | The slice has one of that type by then, and a fault or a loss of those types lies within 5 s |
| A gap without keys | For each of its types that the rule uses, it starts no more than 1 s before a fault allows | It starts within 5 s of a recorded fault or loss of those types. For posted types, a gap of up to 30 s needs none, since a starved node leaves no record |

Giving withdrawals a `gaps` member would spare the checks a regular expression. But it changes verdicts, and so needs a level.

From seed 14000000000 on, one tenant's clients keep posts back and state their waits. The planted bug `STARTS_A_GAP_A_MINUTE_EARLY` and three cases of `HistoryCheckerTest` show that the checks can fail.

## What the first 220 runs showed

The first 60 judged about 1,560 withdrawals.

- **A wait counts back from the start of a node's stall.** A post that said 6 s came at the end of a pause of 2.4 s, and its gap began 8.4 s back. I took that for double counting. But a node that has stood still cannot tell when in that time the post came, so the oracle allows it.
- **A proxy's late repeat of a numbered post** looks like a lost answer if the client is keeping its next one back. That is a gap for all posted types, as the manual says, unless the token is limited. It failed 5 of 40 runs with no fault, so those clients' posts are no longer repeated.
- **Seed 14000001037 has a false violation that stands.** It keeps verdicts for 12 s, and the late event was judged 49 s after its time. The search of the log began past the violation, which by all signs had expired. The oracle does not know of retention, so such seeds can fail.

## Left

The simulator records when a fault began, and not when it ended. So a gap that reaches too far back is caught only if it passes the first fault of those types. News that names no source, such as a forgotten shard's, is not held to evidence there.
