# N3975: The next agent forgets a suspension

State: fixed

**Found by** a tester, which is a model, with `finds/connectors/next_agent_forgets_a_suspension.py`. Its control passed.
**A suspension, and two kills of the agent.** It failed in 2 of 2, with no gap.

**Cause,** from reading the code. `ClockFiles.publish` overwrites the reading from before the suspension while older events are unsent. The next agent dates them
by the new offset, with a narrow bound, since `BatchDraft` takes their own times for a wrong wall clock's.

**Fix.** When a reading's offset does not overlap the last saved one's, the agent saves that shift with it, in the same file. A later agent widens the bounds of all earlier moments by it.
That covers slews that an earlier agent saw, and a suspension while it ran. Beyond 32 shifts the oldest are joined, which only widens bounds.

| Weighed | Why not |
|---|---|
| Keep the older reading until every log has passed it | Emitters take a fresh reading as the agent's sign of life, and one stalled log would age it for all |
| Believe an emitter's own time | After a suspension with no agent, that time is the wrong one |

An emitter without an agent saves a reading from before its oldest unsent event, and an adopter does not overwrite it.

**Test.** `ClientTimesTest.laterAgentsRememberEveryShift` fails without the fix. The script and its control pass.

**Cost.** The file `reading` has three more words for each shift, which emitters ignore.
