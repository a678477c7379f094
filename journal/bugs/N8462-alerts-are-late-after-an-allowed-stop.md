# N8462: just after a burst, alerts were late after a stop that `can-stop` had allowed

State: partly fixed

**Found by** a tester's [script](../scripts-of-backlogs.md) for [N7017](N7017-a-resting-twin-is-taken-for-a-level-one.md), on three nodes of one core each, with 40 rules that have windows.

**How it showed.** `can-stop --wait` said yes while other twins were still 9 to 43 s behind. The node was stopped, and started 5 s later. Alerts were then 16 and 29 s late in two runs.

**Wrong guesses** were the trailing twins, and the restart on shared cores. With lags and CPU printed every 3 s, alerts fell a minute behind **with no stop at all**. It began 3 s after a twin had asked for its leader's state.
From then on a leader needed a whole core for a quarter of the load that had taken a quarter of one. In another run every twin was level at the stop, and it began when the restarted copies asked for states.

**Cause.** Windows and look-ups left their maps for pages, busy or not, once the node's state was over half of its memory for rows. Each step then brought a page back, and each turn sent it away again: about 16 times the work, with nothing yet on disk.
The burst's windows took nearly that half. A snapshot copies the windows, and a twin keeps its old state while the new one arrives, so either passed it. Pages count as state too, so it stayed passed.

**Fix.** The half stood for that copy. It is now counted: each engine reports what a snapshot of its windows and look-ups would add, less what one has added. They leave their maps only when the state and that together exceed the memory, and a twin gives up its old state at seven eighths of it.
So they never leave sooner than before, and small windows beside many rows stay until memory is full. Where an entry lies changes no verdict: `StorageIsInvisibleTest`.

**The first fix** moved the half to three quarters. The script passed after a burst of 25 s, and failed after one of 33 s. And one large copy and its snapshot could then have taken 135% of the memory.

| With the fix, one run each | A copy's state | Outcome |
|---|---|---|
| Nodes of 3 GiB, a burst of 15,000 events/s | 300 MiB | Alerts were at most 1.5 s late |
| The same at 27,000 | 465 MiB | Two of those and their snapshots do not fit in 1,331 MiB. Alerts fell over a minute behind, with no stop |
| Nodes of 5 GiB, at 22,000 | 445 MiB | At most 1.9 s late |

Those were runs of a copy that prints more. The script sizes its burst by the CPU that it finds, and **it still does not pass**: in its run and in its control's, `can-stop` kept saying no.

`can-stop` is as it was. Saying no while any twin trails would have prevented neither run.

**Cost.** Two additions for each change of an entry.

**Left.** Busy windows that do not fit beside their snapshot still go to and fro, where busy rows would stay. A map that has grown wastes up to half of its memory, which brings that sooner. `can-stop` does not foresee it.
The next step would be a snapshot whose pieces can go to disk, so that no room need be kept for it. Keeping room for only one of a node's snapshots was not built: two at once could then exceed the node's memory.

**Tests.** `MemoryUseTest.busyWindowsAndLookUpsStayInTheirMapsForAsLongAsASpareStateMay` and `theRoomForASnapshotOfWindowsIsKeptOnceWhetherOrNotOneIsTaken` failed before. `busyWindowsStayInTheirMapsUntilMemoryIsFull` is expected to fail.
