# S4: the console showed health, rates and steps that were not so

State: partly fixed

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

**Left.** Alerts are listed in the order in which they were stored. One that passed a storm lies under that storm's later verdicts, so it can be missing from the first
200. The list now says that it shows those stored last. A search in the order of time would need an index of the log.
`ConsoleDoubtTest.anAlertThatPassedAStormIsListedAmongTheNewest` is expected to fail.
