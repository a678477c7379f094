# N2818: one drop costs `check` a second for each day of a timer

State: fixed

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/verdicts/one_drop_makes_check_spin.py`. This is its account.

`one_drop_makes_check_spin.py`

- **Kind:** hang. **Takes:** plain use: a `lost` line, and a long timer that a line with an `if` renews. **Promise:** none names the
  speed of `check`. check.md offers `lost` to rehearse a gap.
- Twenty keys each have one event, and a dropped one 20 days later. These 40 lines were not done after 60 s. With the drops 20 s
  later they take under 2 s. A random trace of 2,000 events was stopped after 15 minutes of processor time. **Seen:** 2 of 2 runs.
- **Cause (read, and stack samples):** the drop leaves a deadline that is a range. Each review inside it sets `Case.hasFired`, so
  `strayThrough` moves `firedNs` on. `Cases.review` then comes back at `settledNs`, one second later, until the range ends.

**Fix.** A case cannot be forgotten while such a deadline may fall, so it is no longer reviewed for that. Its other reviews come at ever longer intervals, and at the range's end. Nodes run the same code. It waits for [level 2](../doubt-and-levels.md), since twins compare the times of reviews.

The tester proposed to set `firedNs` to the range's end. That would have let each event inside the range put the key in every state.

**Test.** `DoubtLifetimeTest.aDeadlineThatMayLieAnywhereInDecadesIsPassed` was stopped after 30 s without the fix, and takes under a second with it. The script and its control pass, in 3 s each.
