# N2811: `check --since 0` reported its gap, and ignored it

State: fixed

**Found by** a model that tested release 0.2.0, with `finds/verdicts/check_since_zero_false_violation.py`.

**How it showed.** A capture at 5 s with no hold was a violation. With every time 1,000 s later it was a suspect.

**Cause.** The past starts at time 0, so that gap was empty.

**Fix.** `check` refuses a `--since` that is no further from time 0 than some rule remembers, and says to add a constant to the times. Starting the past at the least time lost: its start is stored, and is in digests.

**Test.** `CheckSinceTest`. **Cost.** Such a file must be shifted.
