# H11: commands that hung or could not start

State: fixed

**Found by** four models, in reviews of the server and the feeds, the runbooks and the promise check, all on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| `up --keep-verdicts 30d` could not start | It passed milliseconds to its nodes, which take five digits | It passes the largest unit that fits |
| `up` never said `ready` after a drain | It waited for the drained node too | It leaves out a node that says that it has been drained |
| The first of two `node vouch` worked, but exited with 3 after 44 s | It waited for a leader, which needs the second | The controller confirms the word. With no leader after 6 s, the answer is that it counts, and that more is needed. The node passes the word on for its logs once there is one |
| `send` with a refused token retried for ever | It waits through every fault | It exits with 2 |
| `kafka` refused Kafka's own default `request.timeout.ms` | Its own shorter `default.api.timeout.ms` contradicted that | The admin client keeps its own timeouts, and the user's are the consumer's |

**Tests.** `UpAndNodeTest.upTakesLongDurationsAndResumesAfterADrain`, `ConsensusTest.eachOfTwoVouchesIsAnsweredAsDone`, `SecuredClusterTest.sendWithATokenThatMayNotEmit…` and
`AdminTimeoutsTest`.

**Cost.** None.
