# Listing instances by state and age

**The problem.** A trial with a small shop kept its nightly SQL query, because nobody could ask "which orders are stuck now?". `inspect` needed a key. Instances are
stored for stepping, in pages that are in no order of key or age, and a shard's one thread must go on raising alerts.

## How to page

| Option | Why not, or why |
|---|---|
| An index by age | It costs every step a second write, for a question that is asked a few times a day |
| A cursor that is a place in a copy's pages | Rows move between pages, and the place means nothing to the twin or after a split |
| A snapshot for each list | It is consistent, but holds memory for as long as a person reads, and also dies with its copy |
| **Each page is the K oldest after a place (time of entry, keys)** | Chosen. Any copy can answer, and nothing is kept between pages |

## How to scan without stopping

A copy reads about 200,000 rows for each question, and the node that serves the request asks again until it has an answer. So a search waits in the copy's mailbox like any
input, and needs no scheduler of its own.

Rows move between two slices: from the rings to the engine and back, in compaction, and whenever another rule of a family steps the same key. A plain pass over page
numbers missed instances in 51 of 150 random runs. So each open scan has a bit for each page, which is set again when the page gains a row, and it ends when no bit is set.
That costs a step one test of an empty list. Slices double with each round, so a scan always gains on the writes.

Pages are passed over by what is known of them anyway: a ring page's least and greatest time, and an engine page's earliest deadline. States with no timer have neither, and
are read whole. Bounds for those would cost each step a cache miss on the page's record.

## Counting ends

Most instances end in the sieve, or expire in a ring unread, so no code sees their end. They are counted by difference: opened, less live, less those that a reported line ended.
Openings in the sieve are logged for the pass and counted at its end, since a race can undo steps. Without that, 33 of 66 random runs disagreed with an engine that had no sieve.

The oldest's age is the same scan for all rules at once, with 200 ms for each scrape. Taking it from the sampled ages in `status` was rejected: a sample misses the one stuck order.
