# Renamed events

**Problem.** JSON is read by an event's spelling, and everything that a source or a token says is kept by the event's name. A rename that keeps its `from` parts the two.
[N2703](bugs/N2703-renamed-event.md) has what that did.

| Option | Why not |
|---|---|
| Log a renamed event under its first name for ever | A split with `if` has no one name. Backups, backtests and `check` have no history, so they would route differently from the cluster |
| Have shards wait for, doubt and route by old names too | It changes verdicts, in the frontier, gaps, scouts and withdrawals. An emitter that sends both names would count twice |
| Refuse every rename of an event that has been used | It also forbids splitting an event, and undoing a rename |
| Refuse while any open source lists the old name | An HTTP bridge cannot list a name before it is declared. Nobody can list the tokens, or a job that is not running |
| **Widen for JSON, refuse for emitters** | Chosen |

`Renames` derives each name's heirs from the history of spellings. Nodes widen tokens and lists of `types` by it, and lanes widen open sources, their gaps, posted types and delays.
All of that is in the lane's log before the change's marker, so shards and formats are as they were.

An emitter has no spellings, so nothing can be widened for it. `apply` refuses while one is open. One that comes later gets a *stand-in*: a source with the new name as its type, which is never heard.
That reuses all that a silent source has: the gap, failover, `status`, retiring and dismissing. I first meant to keep such an emitter out, but its other types would then be gaps too.
The same stand-in serves for [a source that its token keeps out](bugs/N2706-kept-out-source.md). Opening the source itself would let a limited token hold up types that it may not send.

Edits in the history do not list removed events. So a name keeps its last spelling for ever, and removing an event in one change and adding its heir in the next is a rename too.
