# N8452: for a lost node, `status` advised dismissing every gap, and called no rule blind

State: fixed

**Found by** a model that tested 0.4.0, and again by one that ran the commands that `status` gave.

**How it showed.** A machine was lost with a node and an application. The wait said "drain it", but its command was `gaps dismiss --all`. That turned the application's suspects into false violations.
Meanwhile every failure on posted types was only a suspect, with no end. `gaps list` showed only closed gaps, and the gauges of open gaps and blind rules were 0.

**Cause.** The command dates from when only a dismissal ended that gap. The gap is logged in closed pieces, and the server knew only sources' open gaps.

**Fix.** The command is `node drain`. A lane's status has the posted types and the gap's start. `OverdueNode` makes one open gap of those, for the list, the blind rules and both gauges.

**Test.** `BacklogInStatusTest.aNodeThatOwesItsPostsIsToBeDrainedAndBlindsRulesUntilThen`, and [the testers' scripts](../scripts-of-backlogs.md).
