# N2817: alerts stated values that were not known

State: fixed

It covers N2604 too.

**Found by** a model that tested release 0.2.0, with `finds/verdicts/shown_values_are_wrong.py` and `finds/record/window_value_under_gap_is_stated.py`.

| What was shown | Cause | Now |
|---|---|---|
| A window's count or sum, though a drop or a gap had changed it | The message had the stamped value | `?`, from [level 2](../doubt-and-levels.md) |
| A sum that does not fit, as the largest that does | Messages leave out the test for overflow, so that showing a sum cannot stop an instance | `?`, from level 2 |
| `""` for a field after `show`, if a `set` with no arrow had started the instance | Only the first state's arrows copy such a field | It is left out |

Having the other lines copy the field too would change the key of stored rules, and which of their events commute.

**Tests.** In `IndirectDoubtTest`: `aViolationStatesNoValueThatAMissingEventChanges`, `aSumThatDoesNotFitIsNotShownAsTheLargestThatDoes` and `aFieldThatNoArrowHasCopiedIsNotShown`.

**Cost.** An instance that an arrow has led back to the first state also leaves out a field whose value is 0, false or empty.
