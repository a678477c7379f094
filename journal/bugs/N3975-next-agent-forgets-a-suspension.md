# N3975: The next agent forgets a suspension

State: open

**Found by** a tester, which is a model, with `finds/connectors/next_agent_forgets_a_suspension.py`. Its control passed.
**A suspension, and two kills of the agent.** It failed in 2 of 2, with no gap.

**Cause,** from reading the code. `ClockFiles.publish` overwrites the reading from before the suspension while older events are unsent. The next agent dates them
by the new offset, with a narrow bound, since `BatchDraft` takes their own times for a wrong wall clock's.

**Proposed fix, not tried.** Keep the older reading until every log has passed it, or have the bound cover a watched emitter's own time.

**Test.** The script, which `finds/open.txt` lists.
