# V25: violations that the semantics require were only suspects

State: partly fixed

**Found by** models, in a review of the engine, with the simulator's seeds, under load and by trying the documented limits.

**How it showed.** After a dropped `lock`, an `open` five seconds later was a suspect if either had an error bound, which every real source has.
Under `never both`, the offender after a dropped one was no violation, so the rule had none at all.

**Cause.** Any error bound after a drop set one flag, whether or not anything raced. And a dropped event that certainly failed ended the instance
in the true world, so the failure that the rows then saw looked avoidable.

**Fix.** The flag is set only if a step since the drop had a racer, or the rule reads time, or a deadline was near. A dropped event that certainly
failed is owed a violation, which the next failure of the rows pays.

**Tests.** `GapsInRacesTest.aDroppedLockLongBeforeAnOpenIsAViolationAlsoWithErrorBounds`, `butNotIfTheyRace`,
`neverBothIsBrokenWhenTheFirstOffenderWasDropped`.

**Wrong guesses.** Owing failures in rules with variables gave false violations in `GapsPropertyTest`, so it is kept to rules without.

**Two more kinds.**

| Was a suspect | Now | Test in `DoubtLifetimeTest` |
|---|---|---|
| A timeout of an instance that opened after a gap of both its types | `EarlierStarts`: if the opening event finds or puts every possible instance in the row's state, each times out by the row's deadline | `aTimeoutThatAnEarlierGapCanOnlyHaveBroughtForwardIsAViolation` |
| A count, or a count of distinct values, that fails after a drop which may have failed first | The drop only hastens. That was kept from rules with variables for the sake of their messages, but these forms show no value | `twoDistinctValuesAreTooManyWhateverWasDroppedBetweenThem` |

`GapScenariosTest.holdsAreExactOnceAnUnseenOneWithTheSameKeyWouldHaveTimedOut` demanded a suspect of the first kind. It now demands the violation, and tests the end of the doubt on a rule that the gap can save.

The first kind reported a timeout twice after an edit, which is [N172](N172-timeout-twice-after-an-edit.md).

**Since [W21](W21-certain-violations-under-a-gap.md)** each world counts its failures. That replaced `EarlierStarts` and the count for drops, and covers a gap that only hastens in a rule with parents.

**A timer that starts just after a gap.** Under `b only after a within 3s`, an `a` in the first second after a gap left a mark when its timer ran out, so a later `b` was a suspect. A tester met it after an edit of the rule.
The stay counted as free of the gap only from a second after it, which is the widest bound that there is. The row's own bound now decides. After a `delayed` gap any state is possible, but none outlasts a row that has the longest wait, and had no step since.
`DelayedGapsTest.soIsOneThatStartsJustAfterIt` was a known bug, and `orWithinASecondOfAGapThatHidesEvents` is new.

**Left.** These are still suspects:

- A minted key after its instance has ended, which is the known bug `aKeyMintedAfterAGapStaysExactWhenItsInstanceHasEnded`. A `capture` of a key that was minted and voided must be a violation, and one of a key that
  was never seen a suspect. Neither has a row. Two traces that minted and voided different sets of keys need different answers to some later `capture`, so they need different states. After n keys that is n bits at the
  least, and the doubt lasts for ever there. So no bounded memory is exact, and a filter that errs would give false violations. The record is kept for 60 s, and a suspect is the safe answer after that.
- A failure that is certain only from steps that the row has forgotten: events that it ignored, an earlier instance, or all but the last turn of a loop. The known bug is
  `OwedFailuresTest.aTimeoutIsAViolationThoughItsKeyHadEventsInDoubtBeforeItsInstance`. [W21](W21-certain-violations-under-a-gap.md) gives the shares.
- An order that is proved only through an observer.

A reviewing model did not accept the count of bits as a limit, since the product can keep state on disk. A record there was not tried, so this stays a known issue.
