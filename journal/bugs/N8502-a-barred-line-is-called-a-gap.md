# N8502: a wrong line of a type that the token lacks was called a gap, and made none

State: fixed

**Found by** a tester, which is a model.

**How it showed.** A post with `max_delay_ms` had a right line, and one without its key whose type the token does not allow. The answer was 200, and said that the second was "now a gap". There was none.

**Cause.** A token can put only its own types in doubt. The check of its types looked only at the lines that were taken.

**Fix.** It also looks at those that are left out, if they plainly have a declared type. The answer is 403, as for a right line of that type, and the allowed lines are a gap.
Broken JSON that only mentions such a type does not count, or one stray line of a log would refuse its whole batch.

**Test.** `TeamsTest`, in `aWrongLineOfAnotherTypeIsNotCalledAGap`.
