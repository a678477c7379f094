# Alerts that end

A violation can be followed by a *resolution*, which a rule reports, or an *acknowledgement*, which a
person gives. Both are verdicts in the verdict log, so they are stored once and replicated as any
other. Like any other, they are in no backup. `docs/open-now.md` says how they are used.

## What a resolution names

| Option | Why not |
|---|---|
| A companion rule that the user writes | Two machines have to stay in step through every edit, and the state is doubled. |
| The violation's ID, kept in the instance's variables | A new column in every row, in cold pages and in hand-overs, and an ID that doubt would have to track. |
| The shard looks the violation up in the log | A read from a shard to the verdict log, which a replay after a failover could answer otherwise. |
| **The rule and the binding** | Chosen. |

A resolution ends each violation of its rule and binding at an earlier [step](order-of-endings.md). The engine keeps
nothing new: `open until` is spelled out as one more state, `overdue`, and `resolve` is an effect like
`violation`. The reader does the matching (`OpenViolations`), from a table that a node builds when it is
first asked.

A resolution says that the instance took the line. It takes no part in the analysis of doubt, and may
follow an inconclusive verdict, or no stored violation at all. Then it ends nothing.

## Readers that know nothing of endings

A script that takes each verdict for an alarm must not get new kinds unasked. So endings are in batches
of a format of their own, 5, which `VerdictBatch` passes over unless it is opened `withEndings`. That
makes hiding the default for each reader, including those yet to be written. Destinations opt in with
`--endings`. Release 2 cannot read the format, so both kinds wait for level 3.

An acknowledgement's ID comes from the violation's, so a retry stores nothing new.

## Timed

With 200,000 violations and all but 10 resolved, `alerts --open` took 1.0 s and an acknowledgement 0.1 s. With 1,000, they took 0.7 s and 0.02 s.

## Left

- The table of what has ended is in memory, at about 112 bytes an entry. Beyond its share the list is refused
  [for the rule with the most](bugs/N7608-idle-resolutions-stop-the-open-list.md), with advice on retention.
- An acknowledgement cannot be taken back.
