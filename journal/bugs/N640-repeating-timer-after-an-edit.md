# N640: after an edit, a timer that fails again and again is reported only once more

State: fixed

**Found by** `EditsKeepTheirPromiseTest`, in one of 95,521 edits of random rules.

**How it showed.** An instance is in `after 7s fail -> same_state` when its rule is changed. It fails once more and ends. If the new text, had it seen the key's past, would fail at one of the later deadlines too, that has no verdict.

**Cause.** `Handover` made an exception for this timer, so that an edit that was meant to end its failures did not turn them into suspects for ever.

**Fix.** The exception is gone: the instance lingers like any other, and each later failure is a suspect. What the exception was for is met by a refusal.
An edit that slows or removes such a timer needs `--fresh` while the rule has live instances ([N681](N681-edit-leaves-a-storm-running.md)).

| Not used | Why |
|---|---|
| Only the refusal | An instance that starts between the check and the change would still lose verdicts |
| Only the suspects | An edit that ends a reminder would leave it running for every silent key |

**Test.** `EditsKeepTheirPromiseTest.eachLaterFailureOfATimerThatStartsItselfAgainIsToldOf`, which was expected to fail.
