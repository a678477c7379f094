# N7010: a backlog suspended a sound rule

State: fixed

**Found by** a model that tested 0.4.0 at its limits, on real nodes.

**How it showed.** A token bucket with a timer of 100 ms took a small part of the work. A burst of other rules' events put all rules equally behind, and the bucket was suspended "because it fell 30 s behind".
Its 20,000 instances were forgotten, and 16 to 76 planted violations had no alert. It came sooner with a node killed, since only one twin then had to ask.

**Cause.** `RuleShares` counted the time that a rule lost against the clock, whenever it was 5 s behind its own frontier. A comment said that a copy takes in little more than it has judged, so that only a rule on
its own could lag by that much. That held while lanes kept five seconds. One window of a backlog can be a minute, so every rule counted as behind, and the cluster's lag was charged to any rule with many steps.

**Fix.** In each period a rule is due the lesser of the time that passed and the progress of the furthest other rule. What it has lost never exceeds its distance from that rule. A rule that is alone is never suspended for its work.

| Not used | Why |
|---|---|
| Against the other rules alone, as the tester proposed | After a stall the cheap rules catch up at 30 times the clock. A sound rule that gains at 1.5 times is then minutes behind them |
| Counting only while the other rules are prompt | A runaway takes half of its copy's time, and can make the others late. It would then never be suspended |
| Against the copy's CPU time | A rule that needs 0.9 of a core, on a shared core, would fill the disks for ever |

**Elsewhere.** One copy in a storm could stop a removed rule early on every shard, at its own cut. For a resting twin that is minutes back, and the gap covers those minutes. Now every live copy of a range must ask,
as for a suspension.

**Tests.** `RuleSharesTest` and `LoadHistoryTest`, which fail without the fix. The tester's script then had 266 of 266 violations, and no gap.

**Cost.** A runaway that is the only rule falls behind until the lanes refuse events, or it is removed, or a second rule is added. So does one whose only neighbours wait for a source.
