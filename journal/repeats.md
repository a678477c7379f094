# Telling repeats from new records

## The problem

Connectors and exporters send records again. A gap allows for missing events and not for extra ones, so a repeat that counts is a false violation.
A model's trials showed three ways in which an OTLP record passed for new ([N5150](bugs/N5150-otlp-repeat-by-content.md)), and the manual admitted one for Kafka ([N5151](bugs/N5151-repeat-beyond-the-window.md)).

All feeds now use `Repeats`, which has one rule: a record that cannot be told from a repeat is a gap. The options below were weighed by reasoning, and only the chosen ones were built.

## A log with no identity

| It is known by | Why, or why not |
|---|---|
| Its bytes and its resource | What there was. Any Collector on the way may change those |
| Its type and time | Some SDKs stamp milliseconds, so a busy sender would lose most of its events |
| Those and the fields that rules declare, which a node would hash | It alone survives a route that adds attributes. But an edit of the rules would change every ID, the receiver's memory could not cover a failover, and two true charges that differ in an undeclared attribute would be one |
| **What its application wrote, with the resource and the file's name as a detail** | Chosen. Equal in all, it is a repeat. Equal but for the detail, it may be a second process or a second route, so it is a gap |

`service.name` is a detail too, though rules can read it. A Collector that derives it from a pod cannot do so once the pod has gone.

## What lies before the window

| Option | Why, or why not |
|---|---|
| A Bloom filter of all IDs | It fills, and a successor could not rebuild it |
| A sample of old IDs | It notices a replay only after some of it has counted |
| **The latest time of any forgotten record** | Chosen. A repeat keeps its time, so a later record is new. It is one number, and OTLP had it already |

Four kinds of healthy traffic would have become gaps:

| Traffic | So |
|---|---|
| A transaction with more rows than the window, which all have one time | Debezium's place in the log orders them |
| A snapshot, dated now, beside a backlog | Its rows have no time here |
| One record from a fast clock | Nor has that. The cluster refuses it anyway |
| A file, in which partitions follow one another | `check` keeps a hash of every change instead |

A record with no time of its own is stamped anew each time. Calling every one doubtful would make `--id-column` useless, and refusing them would stop the usual outbox.
The operator has already said that retries and restarts take at most `--max-delay`, so such a record is doubtful only if a forgotten one was written within that.

## What a successor knows of it

| Option | Why, or why not |
|---|---|
| Kafka's timestamp at the window's start | A connector that is catching up writes older records than that, and its whole backlog would be gaps |
| The oldest record that it reads again | It is too early in the middle of a long replay. It is used where there is no note |
| The cluster's bookmark | It would be exact, but its 64 bits are taken |
| **A note on the group's offset** | Chosen. It says from which offset IDs were known, and the latest time before that. An old note only means more reading |

## The form of the gap

A stretch in the batch's header would have been for all types, and needed its own care through retries. An empty record would have been placed at Kafka's timestamp, and so have missed a late event's own time.
A record that is cut down to its type and time is a gap for just that type and time, and is ignored if its type is undeclared. Cutting alone was wrong for an event that needs no field, so it is also marked ([N5450](bugs/N5450-doubted-record-is-an-event.md)).
