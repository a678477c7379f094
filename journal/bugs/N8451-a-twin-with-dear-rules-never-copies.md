# N8451: a twin with dear rules trailed by minutes, and did not take its leader's state

State: fixed

**Found by** two models that tested 0.4.0. Their scripts still failed after twins had learned to copy, which was first put down to a starved machine.

**How it showed.** With 80 rules that have windows, and a few thousand events a second, a twin trailed by 60 s while alerts were 1 s late. In a burst, twins trailed by up to 108 s.

**Cause.** There were three.

- Replaying was priced by the number of events, at what an event of the benchmark costs. These cost about a hundred times as much.
- While the leader was over 1.5 s late, a twin copied only from a trail of three minutes, however small the state.
- It decided every 2 s, and only if it had heard its leader advance in the last 0.9 s. A busy leader often speaks less often.

**Fix.** `CopyingCost` uses the CPU time that the twin has measured. A state that costs under a sixteenth of the replay is [taken from a late leader too](../catching-up-by-copying.md). A twin decides whenever it hears its leader.

**The first fix did nothing on real nodes.** A cluster that is founded with no rules has the end of time as its least cut, and the measure waited for the cut to pass that.

**Test.** `CopyingCostTest`. The simulator does not charge a copy's turns for their CPU, so only [the scripts](../scripts-of-backlogs.md) show the whole.

**Cost.** In a backlog, twins with small states take up to a sixteenth of what their leaders do.
