# N6900: common mistakes passed in silence

State: fixed

**Found by** a model that followed the manual in a fresh clone, with the slips that newcomers make.

**How it showed.**

| Mistake | What happened |
|---|---|
| `destinations add … --severity page`, as the manual's example has it, while no rule states that severity | "Added", a test was accepted, and no violation would ever have paged |
| `agent --tail` with a misspelt folder | "ready: following 0 log files". The agent went on promising that nothing had happened |
| `GET /v1/instances?rule=r&older_than=1h`, or `&order=o1` | All of the rule's instances |
| `inspect --state waiting`, after `rules load` | None of the loaded ones, whose state is `waiting (loaded)` |

**Cause.** Each is legal. A rule or a file may come later, and only posts checked their parameters' names.

**Fix.** `destinations add` says so if no rule in force fits its owners and severities. The agent warns each minute while it has found no file, and names `--time-column` for a line with no time. `/v1/instances` refuses a parameter that it does not know, and takes a state's name for its loaded copy too.

**Test.** `EndingsTest`, `LogRelayTest#anOptionThatSeemsToBeWrongIsNamed`, `OpenNowTest` and `LoadingTest`.

**Cost.** None.

**Left.** A loaded instance's age counts from the load. A destination is not warned of when its last rule is edited away. An unquoted pattern that the shell turns into one file cannot be told from that file's name. An agent's first start is a gap for every rule unless it has `--types` or `--fresh`, and so withdraws other feeds' violations. That default stays, since a type that is left out of a list is not waited for, and the guide and the agent's log now say it.
