# N2814: the doubt of a window or a match could not be dismissed, and `inspect` did not show it

State: fixed

It covers N2815 too.

**Found by** a model that tested release 0.2.0, with `finds/verdicts/window_doubt_survives_dismissal.py` and `finds/verdicts/lookup_doubt_id_cannot_be_dismissed.py`.

**How it showed.** After one drop, a key's failures were `window:` suspects for 30 days, whatever was dismissed. The `gaps dismiss` that a `look-up:` verdict printed was refused.

**Cause.** Windows heard of no dismissal, and kept only the time of a drop. A look-up's ID was only in the reason, and the API accepts only those among a verdict's gaps.

**Fix.** A binding's windows keep their drops' IDs, and check them against the dismissals at each step. Doubt from races is a gap with the cause `unsure`, in verdicts and in `inspect`. It waits for [level 2](../doubt-and-levels.md). A drop from before that level has no ID, and goes by the rule's `unsure` one.

**Tests.** In `IndirectDoubtTest`: `aWindowsDoubtShowsItsDropAndEndsWithItsDismissal`, `theIdThatEndsTheDoubtAboutAMatchIsAmongItsVerdictsGaps` and `aDropFromBeforeLevelTwoOutlastsTheDismissalOfALaterOne`. **Cost.** Up to three gaps are stored with a binding in doubt.
