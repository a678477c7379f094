# The order of endings

## The problem

Testers, which are models, found a dozen ways in which an alert never ended, ended before it was told, opened again or never paged. They had three causes.

| Cause | Bugs |
|---|---|
| Times alone said which violations a resolution ends | [N7600](bugs/N7600-resolved-in-the-same-instant.md) |
| The log can have a resolution before its violation, and each reader coped in its own way or not at all | [N7603](bugs/N7603-a-resolved-violation-opens-again.md) |
| An alert's state followed notifications, which count most verdicts, and are split and retried | [N7602](bugs/N7602-an-ending-overtakes-its-violation.md), [N7604](bugs/N7604-alertmanager-misses-endings.md), [N7605](bugs/N7605-pagerduty-loses-track.md) |

The options were weighed by reasoning, and only the chosen ones were built.

## Order within an instant

| Option | Why not |
|---|---|
| A resolution ends all of its instant | It ends a failure that came after it, which loses a true alert |
| Look for the violation in the resolution's evidence | Evidence keeps only a few steps, and none that stays in its state |
| The engine names the violations of the instant | A hot key's readers fail on other shards than the one that resolves, and it is state for checkpoints |
| The order of storing | Twins and gaps change it |
| **The event's sequence number** | Chosen. With the source, which evidence has, it is the trace's own order |

The number is the last field of a verdict and of its blanks. Both are stored with their length, and older releases stop reading before it. So it needs no level, and no ID changes.
Other rules' verdicts are the same bytes as before.

## A violation after its resolution

| Option | Why not |
|---|---|
| Each reader remembers resolutions | A user's webhook must then too, and the resolution still expires first |
| The engine notes resolutions in the pile of held violations | The pile has no index. With a million held and all resolved, passes of 1,024 would decode a billion records. And it misses a violation on another shard |
| **The log's primary stores the resolution again** | Chosen. It covers every cause of that order, and all readers |

The repeater keeps one time for each rule: that of its latest resolution. Only a violation that is no later makes it search, from that violation's time on.

## Telling receivers

A receiver that keeps alerts gets every ending when it is read. If the violation is still waiting then, the backlog keeps the ending with it, and gives it again after each try to send it.
So a receiver remembers only its own alerts, and no number of other endings can push one out.
