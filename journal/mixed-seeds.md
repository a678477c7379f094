# Seeds that draw features against each other

**The problem.** Most bugs of 0.2.0 lay where a new feature met an old mechanism. The simulator gave each range of seeds one part of the language. It never used an event's `if`, suspended a rule, rolled back, kept events or changed the level.

| Choice | Options | Why |
|---|---|---|
| Which seeds | All, or a new range | A new range, from 8000000000. A new draw in the old ones would have given some 470 kept seeds other histories |
| An event's `if` | A second witness without it, or leaving such events out of the true trace | An emitter sends by name, so a second declaration would not see the event. It is left out unless it may have been lost, since a drop carries only keys. The witness must not see it |
| A suspension | A model of its own, or a removal and a new rule | The second is what the manual says. The oracle also demands a `suspended` gap at exactly its time, and at no other |
| A backtest | Compare it with the stored verdicts, or give it to the oracle | Timing can make the two differ (V23), and the oracle needs no exception for that. With holes, it is judged only for false violations |
| An upgrade | Old classes beside new, or today's code founded at level 1 | The second needs one more component of `Founding`. It tests the change of level under faults, and not the code of 0.2.0 |

**Not drawn:** renames of events, which `apply` refuses while the simulated emitters run; small limits of retention; injected exceptions; teams; restores. Scripted tests have each.

## What they found

The oracle was wrong three times at first. A dropped event whose `if` is false may still be reported as having no match (8000000021). A retried post may be stamped after the time up to which a backtest was played (8000000341).
And a backtest with holes may report a failure "by this step", as any new rule may (8000000393).

In the product they found [N4082](bugs/N4082-new-node-withdraws-all-the-past.md) and [N4083](bugs/N4083-feed-went-on-past-a-cut-entry.md).

After those mends, 2,395 of 2,400 new seeds passed: 1,500 from 8000001000, and 900 from 8000003000. That is short of the 10,000 that were wanted. The first two rows are from an earlier sweep.

| Seed | Showed |
|---|---|
| 8000000353 | [N4086](bugs/N4086-twins-name-joined-drops-differently.md) |
| 8000000344 | A needless guess of the time. It is filed under N1323 by its symptom |
| 8000001398 | The same |
| 8000001103, 8000001434 | [N4085](bugs/N4085-look-up-just-before-a-gap.md) |
| 8000003210 | Suspects from a window whose sum is near 2^63. It is filed under N3940 by its symptom |
| 8000002223 | A false violation before the finalize, from a one-line rule that takes an event's two bindings in the wrong order. That is N2806, whose fix waits for level 2 |

The oracle knows only the meaning of level 2, so a sweep will now and then meet a seed like the last. All the others are in `seeds.csv`.

For 0.4.0, 399 of 400 seeds from 8525000000 passed. Seed 8525000358 has a needless guess of the time, the symptom of N1323, and was not traced.

**A weakness that remains.** `apply` now limits a rule set by the nodes' memory, and many seeds have very little. Seed 8000003210 has 256 KiB, and its change of rules was refused for that.
So such seeds, in every range, test fewer edits than they did. How many was not counted.
