# Whose verdicts go when the log is full

**Problem.** At `--max-size`, or on a short disk, the log lost its start. A storm of 500,000 verdicts a second fills 64 MiB in about two seconds, so whatever another rule had not had delivered by then
was gone, and so was its history ([W3](bugs/W3-runaway-rule.md)).

Only the last option was built. The others fell to the argument given.

| Option | Why not |
|---|---|
| Trim nothing that a destination has yet to get | One dead webhook stops the cluster, and a reader with `alerts` has no cursor that the cluster knows |
| Make the storm wait when the log is full | It falls behind, and after 30 s slows intake for all |
| A log for each rule | A cursor would stop being one number |
| Keep the quiet rules' batches in the log's head | The head is in memory and is saved whole, so it holds a few thousand verdicts |
| **Append the quiet rules' batches again before the trim, under their old cursors** | Chosen |

`Sifter` does that. A *bundle* is one entry with up to about 1 MiB of such batches. Readers at the end of the log pass over it, so nobody gets a verdict twice. A read from an old cursor is sent to it, and so is the
index of IDs after a failover. A bundle that reaches the start is copied again, and small ones are joined.

**Who gives way.** The largest rules, until the rest fit in half of the limit. So no more is copied than is freed. Exact sizes for 3,000 rules in 2,048 runs would not fit in the head, so each run names its four largest rules.
That finds any storm, and a run that is all storm is dropped unread. If no few rules stand out, the log loses its start as before. It does so too with under 128 MiB free, where a copy might never be committed.

**A rule loses its oldest first.** Otherwise a spared violation could outlast its withdrawal. The price is that a quiet rule that begins to storm loses all its spared verdicts at once.

**Readers.** Every page from before a storm's last lost verdict has holes, so `Slicewatch-Skipped` alone would make each listing look incomplete. `Slicewatch-Complete` says where the holes end, and `alerts` complains only if that has moved.

**Cost.** Nothing below the limit but decoding one verdict of each batch for its rule's name. At the limit, the runs that mix rules are read once, and a trim comes half a second later. Neither was timed.
Spared verdicts are capped at 1 GiB, which bounds the list of bundles in the head.
