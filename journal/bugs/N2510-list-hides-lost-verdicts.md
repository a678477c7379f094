# N2510: `alerts` exited with 0 after the verdict log was lost

State: fixed

**Found by** a tester, which is a model, with `finds/operations/alerts_hides_lost_verdicts.py`, and `small_wrongs.py
advice`. It listed 0 of 10 violations. With only an older part lost, `status` advised a drain that never ends.

**Cause.** Only a reader with a cursor was told that it had skipped verdicts. And `status` looked for logs without a
copy only among open segments.

**Fix.** A list from the start is told too, for as long as the lost verdicts would have been kept and fall in its time.
`alerts` then exits with 3. `status` looks at every segment.

**Test.** `LostVerdictsTest`, and `LostDisksTest` for the advice. **Cost.** None.
