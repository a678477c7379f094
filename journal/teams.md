# Teams

## The problem

A model that tried the cluster as a platform team would found that two teams could not share it. Both called their file `main.rules` and a rule `in_time`. Applying a rule needed the token that can erase everyone's.
Nothing said who had changed what, and the only way to silence a rule never expired.

## Choices

These were weighed by reasoning. The aim was that lanes, shards and the engine know nothing of teams, so that no verdict can depend on them.

| Question | Lost | Chosen |
|---|---|---|
| Where is a rule's team kept? | A field in rules and verdicts, which changes every stored format that has a rule | In its name, `cards.sound`. No older name has a dot, so IDs and stored verdicts are as they were |
| And a file's? | `cards/main.rules`, which the first release may have stored as a path | `@cards/main.rules`. If it stored even that, the path is read as `./@cards/main.rules` |
| Who adds the team to the name? | Rewriting the user's text, which moves the columns of errors and spoils `show` and `diff` | The parser. It also takes `rule cards.sound`, since an old change is stored as one text with all its edited rules |
| Who owns an event type? | A table of owners, with identical copies allowed elsewhere. Every copy would then stop the owner's next edit, and the table could disagree with the files | The one team whose files declare it. There is nothing to store, restore or race |
| Where are a token's limits? | In the map, which a node may have an old copy of | Signed into the token. A plain token's text is unchanged |
| Where are an emitter's types checked? | In the lane, which a detour through another node reaches without the token | At the connection, and only for a limited token |
| How is such an emitter refused? | As invalid, on which it deletes its spool | As busy, so it keeps its events |
| What does a mute cover? | What a destination reads while it lasts, which differs after a failover. Or all from a cursor on, which hides an old violation that a dismissal releases | Verdicts by their own time. So it does not quieten a storm's backlog: `suspend` does that |
| Where is the history? | The map's whole files. It keeps 256 KiB of those, which is one change in a large cluster | Each change has, for each file, the piece that it replaced. Teams have equal shares, so one's edits cannot push out another's |
| What happens over a quota of instances or steps? | Refusing new instances, which drops them silently. Or slowing intake, which harms the other teams | The [suspension](shares.md) that runaway rules get, of the team's dearest rule, after 60 s. Steps count by judged time while a rule catches up, so an outage suspends nobody |
| Are those two on by default? | Any default loses alerts in some healthy cluster | No. The limits that only refuse a request are |

## Figures

One run of three secured nodes, with 200 teams of 15 rules each. The nodes and the commands shared three cores of a busy machine, and each command's time includes the start of its JVM.

| | Seconds |
|---|---|
| Adding 200 teams over HTTP, one by one | 5.4 |
| Applying all 3,000 rules in one request | 3.0 |
| One team's `rules apply`, and its `rollback` | 3.7, 2.5 |
| `rules list`, `history`, `show`, `diff` and `mute`, and `teams list` | 0.9 to 1.6 |

One team had 30,000 instances and another 25,500, against quotas of 29,000. `status` warned of both. A node was then killed, and the one suspension came 100 s after the events.
The 60 s start again when the leader changes or the counted use dips, as it does while a range has no report. That errs towards suspending nothing.

## What failed

A Python emitter without an agent was refused for its types, and ended. The next one on that host found its note, tried to report that gap, got a 403 for ever, and so never sent its own events.
Such a note is now left for a process whose token allows its types. That was checked on real nodes for Python and Node, and has no test.

## Left

- Teams do not hide anything from each other, and a source's name belongs to nobody.
- A quota is judged every second and acts after a minute, so it does not stop a burst from filling the memory. Windows and doubt take memory that `instances` does not count.
- A team may start a rule that its quota suspended by [editing it](bugs/N7611-a-team-resumes-past-its-quota.md).
- Verdicts have no quota of their own. Each counts as 8 steps.
- An Alertmanager group that lay beside muted violations resolves by time, even if all of its own are withdrawn.
