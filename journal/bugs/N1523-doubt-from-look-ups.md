# N1523: doubt from a look-up is wider than it need be

State: partly fixed

**How it showed.** A late event that is looked up withdrew the true violation of another user, with another login. And `inspect` listed no gap for a key whose count rests on a match that a gap may have changed.

**Cause.** Such a late event is [a gap with unknown keys](../../docs/reference/semantics.md#look-ups), and its news withdrew for every key.

**Fix.** `inspect` [lists that doubt](N2814-window-doubt-survives-dismissal.md). The gap stays, but `LateSlices` gives its news keys. A late origin moves the events that ask from the slices of their old match to its own, so only those two sets are withdrawn. A late event that asks withdraws for its possible matches.

The hard part is the old match. It may have ended between the late event's time and its arrival, so an empty table proves nothing. That is also the usual case: a new login.

| Option | Why it won or lost |
|---|---|
| Read the `by` keys from the violation's evidence | Evidence has only some steps of the last instance. It proves something only for rules with no state |
| Remember when the table last forgot anything | It passes the test, and never helps a busy rule, which forgets all the time |
| A filter of forgotten keys | Little memory, but a new structure in checkpoints |
| Keep each origin for its duration again, up to 10 minutes | **Chosen.** Two lines in `KeyOrigins`, and no step sees the difference |

In a chain, the slices are followed from one look-up to the next. If an event's looked-up fields change from one value to another, so do those of the events that look it up.
If its *keys* are looked up, those who asked under the old key fall back to an origin that may be forgotten. So all that agree with their own keys are withdrawn.

Two things would have left false violations standing. A gap of late events used to spare the news of later ones in its second, which is right only if it withdrew for all keys. And the first version took an origin of the same instant for earlier or later than the late one.
The new property test found that in 11 of 1,500 seeds. It then passed 5,000.

**Test.** Five cases of `LookupScenariosTest` failed without the fix. `LookupsPropertyTest.lateEventsWithdrawEveryFalseViolationHoweverTheLogIsCut` has several late events of any type.
Two cases of `norInAChainOfLookups` failed without the fix for chains. With chains, that property test found no false violation in 2,500 seeds, but it found [N5900](N5900-late-gap-renews-an-ended-mark.md).

**Cost.** By arithmetic, a look-up's table is twice as large if its duration is 10 minutes or less, 17% larger at an hour, and 0.7% at a day.

**Left.** Where the engine cannot know the old match, it withdraws for all keys that agree with the `by` keys. That is for an event that is later than the extra time, or whose key has only newer origins. It withdraws for all keys if a gap may hide the match of a late event in the middle of a chain, and if an older text of the rule has stopped since the event's time.

The gap still makes suspects of other keys' *later* failures. `LookupScenariosTest.norDoesItPutTheirLaterFailuresInDoubt` is expected to fail.
