# Are the `unsure` verdicts under faults needed?

A checker that records clients under faults failed three scenarios for 711 to 1,578 verdicts with the cause `unsure`. It was written before that cause had a name, and allowed it nowhere.
Nobody had checked whether each was needed. The three scenarios were run again at 18d8358e, with the same seeds, on a busy machine. Each verdict was then held against the clients' own record of when their events happened.

| Verdicts with that cause | Power cuts | Five nodes | Old and empty disks |
|---|---|---|---|
| All | 1,089 | 1,399 | 1,449 |
| Reports of an open match, where the record has a race within 20 ms, or a dropped match | 809 | 1,112 | 971 |
| Suspects of a window, after a step that raced within 20 ms | 53 | 10 | 60 |
| Suspects of a binding that such a report named | 38 | 32 | 67 |
| Suspects of other bindings | 189 | 245 | 351 |

**The checker was at fault.** Its workload sends a login and its use from two processes at once, with no tag, about once a second. The faults play no part in most: the first comes at the start, before any.

The last row looked like a bug, since the race was about another user. In each case the racing step came within the look-up's duration of a changed rule's past, or of a reported gap.
The match could then have been anyone's, and [every binding is in doubt](../docs/reference/semantics.md#look-ups), as the manual says. A gap that follows renews that doubt: one lasted 32 s after its race, through 16 s of gaps.

Two things are less exact than they could be. Neither gives a wrong verdict.

- Such a suspect names only `unsure`, and not the gap that widened it.
- The 4 s that a doubt outlasts its timers made suspects of orders that were opened 8 s after the race, which it could not have touched.

The checker's replacement allows the cause only where the record has the race. It explains all 3,937. With their times moved by 1.37 s it refuses 3,499 of them.
