# N825: after a long outage, a replaced text stopped and dropped the violations that it held back

State: fixed

**Found by** a model that read the fix of [W7](W7-held-back-fills-memory.md). It was then reproduced in the simulator. It was never released.

**How it showed.** A hold was open when its rule was edited, and timed out while the source of captures was silent. That gave a suspect, and the violation was held back. Every node was then down for longer
than `--keep-verdicts`. The source returned with no capture, and the violation never came, though its suspect was still stored.

**Cause.** A replaced text counted as finished once all that it held back was older than the retention, by cluster time. The verdict log does not age during an outage. Shortening the retention had the same effect.

**Fix.** The expiry is gone. A replaced text waits as a current one does, until the gap proves empty or is dismissed.

| Not used | Why |
|---|---|
| Asking the verdict log how far it has been trimmed | It needs a new message, and an edit would still decide whether a true violation is ever reported |

**Test.** `ReplacedTextWaitsTest`. Without the fix it gets no violation. It also shows that the text stops once it has reported.

**Cost.** A replaced text that holds a violation behind a gap that nobody dismisses runs for ever. When too many run, `apply` refuses further edits, and its message says to dismiss gaps.
