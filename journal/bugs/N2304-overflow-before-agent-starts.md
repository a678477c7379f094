# N2304: the gap for an overflow is cut short if the agent started after the application

State: open

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/emitters/overflow_before_agent_loses_its_gap.py`. This is its account. No fix has been merged.

`overflow_before_agent_loses_its_gap.py`, also with `fork`. **False alert, never withdrawn. One ordinary fault** (the agent is down).
Runs: 5 of 5.

A service starts while the agent is down, overflows, and is still dropping when the agent comes. The gap then covers only the last 1.5 s of
the drops. All 10 false violations stand. If the drops had ended 3 s sooner, the gap is whole and all 10 are withdrawn.
`wait_until_watched` does not protect a forking server: for a worker that is forked while the agent is down, the parent's silent gap is found
empty, and its 10 suspects become violations.

**Cause, confirmed by a patch.** For a folder found at the agent's first scan, `ClientRelay.mostPromiseNs` gives 0. `PostedSources.open` takes that
for a promise of the lane's floor, which is now. The loss comes in a later batch, and `Relays.record` starts it at that promise.

**Fix.** Cut a loss that states its start only by promises that the log really made (`postedPromiseNs`). Node and Go go through the same code, and so do
a child's `lost-` marks and `PostWriter.happenedAfterNs`.
