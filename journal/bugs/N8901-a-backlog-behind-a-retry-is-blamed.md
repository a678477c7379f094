# N8901: an event that was queued behind a prompt retry was blamed

State: fixed

**Found by** a model that read the unreleased fix of [N951](N951-an-idle-nodes-failure-withdraws.md), in order to narrow it further. The simulator then showed it.

**How it showed.** A client waited for a node that was silent for 2 s, and retried at once. It then worked off 60 charges, and only after those sent the capture that it had also kept. The false timeout stood, with no gap.

**Cause.** Since that fix a suspected stretch becomes a gap only for the types that are posted in the time for retries, here about 3 s. That time was made for a client's first retry. In 0.4.0 that retry stood for all that came behind it.

**Fix.** Each such post keeps the time open for at least 2 s more. If posts still come 15 s after the trouble began, the gap is for all types, as in 0.4.0.
Posts that begin just after a silence and then do not pause are what a client with a backlog looks like.

It only adds doubt, and never more types or an earlier start than 0.4.0 gave. The longer time is in the note that the lane already logs, so it outlives a failover, and no format changes.

| Option that lost | Why |
|---|---|
| Any second post makes the gap for all types | Two charges would withdraw a hold's timeout again |
| All types, if a post comes in the last second of the time | That is a third of the time after a short silence, so a lone post would often do it |
| Keep the time open for as long as posts come | A rare type would withdraw violations of hours before |

**Tests.** In `PostLeasesTest`, `soDoesAPostOfAnotherTypeThatWasQueuedBehindIt` failed before with 60 and 140 charges. `butNotOneThatComesWellAfterThatBacklog` guards the other side.
On four real nodes, one of which was paused for 2 s, the violation stood behind 200 charges before the fix, and is now withdrawn. With one charge and no capture it stands in both builds. Each ran once.

**Cost.** Such a gap lasts up to 19 s from the trouble's start, where it could be 5.5, and 9 s after a lone post. It comes in up to three pieces.

**Left.** A client that pauses for over 2 s within its backlog, and then sends a type that it has not sent since, is like one that has finished. It can say so with `waited_ms`.
