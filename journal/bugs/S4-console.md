# S4: the console showed health, rates and steps that were not so

State: fixed

**Found by** a model that used the console in a browser, and by a model's review of the server.

| How it showed | Fix |
|---|---|
| Pages stayed green while their node hung, and on a phone the header scrolled away | A notice stays at the foot of every page until the node answers |
| "Healthy" while a destination failed or a node was down | The header shows warnings and nodes that are down |
| A dropped event looked received | A step at the time and source of one of the verdict's drops is marked |
| A suspect's harmless line was marked | The failing line is marked, as for a violation |
| 377,827 events a second on an idle cluster | A rate needs two totals in which every lane answered |
| Matches fell to 0 at a restart, unexplained | The table says since when they count |
| Look up and a rule's page kept old data | Both refresh |
| `account=bob-1`, as commands print it, found nothing, and a pasted blank went unnoticed | The filter drops the name, and Look up warns of the blank |
| "Not answering" stayed with Live off; two Escapes closed the sign-in for good; the list of rules lost the focus; Live came back on; going back from an alert lost the place | Each mended |

**Tests.** `ConsoleDoubtTest`, and the Escapes in `SecuredClusterTest`.

## An alert that passed a storm

Alerts were listed in the order in which they were stored. One that passed a storm lies under that storm's later verdicts, so it was missing from the first 200.

**Fix.** A page's last 50 places go to the latest by time of all verdicts but the 150 that were stored last (`passers.js`). The search takes `later_than`, and the log's table of contents tells it how far back such verdicts can be.

**Dropped.** A page in the order of time alone would hide a withdrawal, which has its violation's time, and any alert that came late.

**Test.** `ConsoleDoubtTest.anAlertThatPassedAStormIsListedAmongTheNewest`, in Chromium. Its first form was wrong: its filter matched none of the storm, so it waited for 2,000 deadlines that were truly 30 s newer than the alert.
It now holds the storm back with a silent source, and checks the page while it is live, after a reload and after Older.

**Cost.** A full page makes one more search when it changes, which reads the storm's batches once.
