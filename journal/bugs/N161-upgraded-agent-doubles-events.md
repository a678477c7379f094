# N161: upgrading the agent applied events twice

State: fixed

**Found by** a model that tried to break the [fix of N112](N112-newcomer-late-in-its-own-lane.md), which caused it. No release has it.

**How it showed.** Jobs were starting while the agent was replaced. Eleven charges counted twice, five as false violations, and their sources stayed silent for good.

**Cause.** The agent put a source in its host's lane unless it was marked as watched. But the old agent marks it only after its first batch is answered, so a source whose batch was on its way began again in a second lane.
I had seen that window, and taken it for too short to matter. At 100 jobs a second it is never empty.

**Fix.** The lane goes by the version of the emitter's files, which never changes, and which an earlier agent refuses.

**Test.** `ClientRelayTest.oneThatAnEarlierAgentMayHaveBegunStaysInTheLaneOfItsName`. **Cost.** A host's agent must be upgraded before its emitters.
