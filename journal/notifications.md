# Delivering notifications

## The problem

Every violation must reach a person at least once, through failovers and receivers' outages. A storm has 500,000
verdicts, and a pager takes about two calls a second.

## Decisions

**A courier is a reader of the verdict log with a cursor**, on a plain thread of the log's primary, and not an actor.
It needs no determinism, since repeats are allowed, and it blocks on HTTP. Its cursor is a small value in the same log,
so it fails over with the log and needs no second mechanism. We considered a queue for each destination, and dropped it
on paper: it would copy every storm once for each destination.

**Grouping has no window to tune.** A notification takes whatever was stored since the last one, and the next waits a
second. A lone verdict leaves at once. A storm, or the backlog after an outage, is counted by rule with the first
hundred spelt out.

**For Alertmanager the cursor trails by ten minutes.** Its 200 means only that it has the alert in memory. The first
sketch advanced the cursor on success and resent from memory, which loses an alert if Alertmanager and the courier's node
both restart within `group_wait`. The cursor now stays at the oldest alert still being resent. Reminders are counted
only when they succeed, so an outage cannot use them up. The test kills a real Alertmanager that holds an alert which it
has not notified, and expects the notification from its successor.

**Troubles are watched by every voter.** Sending them from the verdict log's primary, like the rest, fails in the one
case that matters most, when that log is what is stuck.

## Wrong guesses

Saving a cursor is itself an entry of the log. It moves the end, which wakes the courier, which would save again for
ever. The cursor is saved only after a page that held a verdict.

## The console's diagram

A free graph layout needs a library, and long guards make its edge labels collide. The console draws states as a column,
with each line as a row and an arrow in the margin. It takes 80 lines and no library.
