# N5901: a partly late event could give a false violation

State: fixed

**Found by** `EveryHistoryTest`, in 2 of 3,000 seeds of one-line forms. Release 0.3.0 fails the first of them too.

**How it showed.** Under `order followed by pay`, a second order was stamped just after a payment, and its bound reached back before that, into judged time. Its timeout was a violation, though the payment may have settled it.

**Cause.** The lane logs such an event [once more, as late](N1330-partly-late-event-races-only-in-a-replay.md). One more order can only bring a failure forward, so the engine kept the violation.
But the late record is no further event. It says that the accepted one may have been elsewhere.

**Fix.** Once an event races with a late one of its key, that argument is dropped, unless the rule only counts.
The first fix dropped it only after that event's step, so the event's own failure could still be false. That showed in 2 of 16,725 seeds with ten events.

**Test.** `LateEventsInRacesTest.aPartlyLateEventDoesMoreThanHastenAFailure` and `norIsItsOwnFailureCertain`, which failed without the fix. `butNoPlaceOfItsOwnSparesARepeat` is their control.

**Cost.** The engine cannot tell a late record from a late event here, so a race with either makes that key's next failure a suspect.
