# W3: a runaway rule stalled the lanes, outlived its removal, and pushed out other rules' verdicts

State: partly fixed

**Found by** a model that used the product with its defaults, and wrote `after 1ms` for `after 1m` in a rule with 2,000 keys.

**How it showed.** Another team's posts were refused. The rule went on for minutes after `rules remove` had returned. With `--max-size 64m`, the other team's violations left the log before they were delivered.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A rule that was interrupted did not slow intake until it was 30 s behind. One that `Storms` had put on short steps was never interrupted, so the lanes moved at its pace | Every kind of storm is excused alike. A rule that is being removed is excused however far behind it is, since the removal needs the lanes' time to move on |
| A removed rule judged everything up to its removal | It gets an [earlier stop](../early-stops.md) |
| A change of rules first finished all that an interrupted rule had been given | Not for a removed rule |
| The log could lose only its start | The quiet rules' verdicts are [copied forward](../sharing-the-verdict-log.md) |
| A destination's backlog spelt out whichever verdicts came first | A rule that wants room takes it from the longest pile |

**Tests.** `RunawayRuleTest`, in which another rule's violation comes both meanwhile and afterwards. `EarlyStopsTest`, the two cases of `VerdictLogTest` in which a storm makes room, and `DeliveryBacklogTest.stormsThatFillTheRoom...`.
On three real nodes the other rule had no refusal and all ten alerts, and the removal took 2 s.

The first fix has no test of its own. Without it alone, both of the other team's posts were refused on real nodes, but `RunawayRuleTest` passed, with 30 to 2,000 keys. Simulated work takes no time, so
the rule is probably interrupted there before it settles on short steps.

`WaitingVerdictsTest` demanded every verdict of a runaway up to its removal. It now replaces the rule in place of removing it, and demands the same.

**Late notifications.** With the log capped, the other rule's alerts were stored at once, and reached Alertmanager up to 6 s later. A courier read one batch of the storm for each round trip, and gathered for 2 s before it sent anything.
It now reads pages of 16 times that while it is behind, and passes over a storm that is not its own for only 0.3 s at a time. Its reads also waited 0.1 to 0.4 s each while the log read old verdicts back into its index, which now goes in pieces a quarter as large.
Letting small batches pass, as `alerts --follow` does, was not built: a notification names the range of cursors that holds its verdicts, and a withdrawal could pass its violation.

A runaway that nobody removes is now [suspended](../shares.md), and never slows intake. So is a rule that [fills the memory](../shares.md#memory), after a minute in which intake stops.

**Left.** Until then it holds up its shards' checkpoints.
On cores that other work had filled, two runs of three on real nodes went worse. In one, another team's post met backpressure 5 s into the runaway, and its retry was accepted. In the other, four of five
alerts were over 6 s late. No alert was lost, and three runs on quieter cores passed. The cause was not found.

`RunawayRuleTest.andSoDoItsShardsCheckpoints` is expected to fail, and passes if the rule's timer is an hour.
