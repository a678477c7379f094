# N345: an event whose `emit` was paused is late if the agent restarts before it is sent

State: partly fixed

**Found by** a model, on real processes.

**How it showed.** Python applications were paused for 2 s, and the agent was replaced before they went on. In about one pause of 30 an event was refused as late, though its `emit` had returned true. That is a gap with known keys. No violation was false.

**Cause.** The pause fell between the stamp and the write, and the old agent promised past the stamp. It would have lifted the line to that promise, but has it only in memory.

**Test.** `ClientRelayTest.theNextAgentKeepsThePromiseOfTheLast` is the known bug.

**Left.** No failure is lost any more: since [W22](W22-late-failures-reach-nobody.md) a late event that may have broken a rule is a suspect. No fix of the refusal was tried. A receipt could give the lane's promise back, which changes the protocol. It must be the lane's and not a copy on the agent's disk, which would bring back [N355](N355-agent-sends-judged-events-again.md).
