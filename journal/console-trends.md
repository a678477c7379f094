# Trends in the console

A rule's page showed only the present, so nobody could see when its alerts had begun, or that its events had stopped.

| Option | Against |
|---|---|
| The browser remembers each status | There is nothing to see on opening the page, which is when it is wanted |
| A stored, replicated series | A new format and a new log, for what Prometheus already keeps |
| Each node follows the verdict log, and counts | In a storm every node would read every verdict |
| Count stored verdicts when asked, and sample only events and lag in each node's memory | Chosen. A restart forgets the samples, and a count stops after a second and says so |

The totals in `status` cannot give a rate. Each copy of a shard counts from its own start, and a total takes whichever twin is ahead, so it jumps. A sample subtracts each copy's own earlier count, and is unknown after a move.

## Other faults mended with it

| Fault | Cause | Now |
|---|---|---|
| `hold=h1` also found `h10`, and two keys found nothing | The page cut off the name, and searched for the rest as text | The node matches each pair exactly |
| A retry wiped what was typed, and hid its error | It drew the whole page again | It draws out of sight, and Look up keeps its form |
| Back lost the place and the focus | Pages fill in after the browser has tried to restore them | Both are restored once the link appears by which the page was left |
| Rules showed no doubt from drops | The status had only open gaps | Each rule has `in_doubt` |
| Diagrams were unreadable on a phone | They shrank to fit | They keep their size, and scroll |

With 2,249 stored verdicts, one call took 41 ms.
