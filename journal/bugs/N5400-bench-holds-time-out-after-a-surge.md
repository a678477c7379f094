# N5400: after an overload of over five times, the benchmark's own holds timed out

State: fixed

**Found by** a lossless run of `bench --profile overload` at a factor of 6, which reported 688,505 false alerts.

**How it showed.** The alerts were true: the load had left those holds open for over 30 s. The longest hold of a played plan, before the fix:

| Factor, seconds | Longest hold, s |
|---|---|
| 4.8, 30 | 27 |
| 6, 30 | 32 |
| 20, 5 | 82 |
| 20, 60 | 104 |
| 0.1, 60 | 68 |

**Cause.** A player has one slot for each event. The holds that are open when a surge ends are 5 s of its events, so at the usual rate they take five seconds for each multiple to settle. A lull does the same at its start.

**Fix.** Where the rate falls to less than a quarter, only as many holds outlast the fall as the next 20 s can settle. The others draw a time before it. Up to a factor of 4 no draw changes.
A second fault showed at a factor of 300: the slots that were left were counted at the usual rate, so the run took itself for ending in mid-surge. They now include the surge's.

Two other ways were rejected. Settling overdue holds beside the slots would raise the rate while recovery is being timed. Settling early, as at a run's end, would put captures within the clocks' bounds of holds whose tags' proofs were not kept.

**Test.** `PlayerTest` plays nine plans. Six failed without the fix.

**Cost.** Above a factor of 4, a surge's last 20 s have shorter holds, and fewer of them.

**Left.** Nothing.
