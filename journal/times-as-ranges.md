# Times and durations as ranges

## The problem

Races allowed for clocks by shifting an event's `time` to both ends of one error: its own bound, and that of one stored time. That is right for `time - last > 5s`, which is all that the one-line forms and the random rules had.
A tester wrote other guards, and each gave false violations: a band, a stored duration, a sum of durations, a ratio, and a timer's guard ([N8950](bugs/N8950-a-band-within-the-bounds.md), [N8951](bugs/N8951-a-stored-duration-was-exact.md)).

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Refuse such rules | They are plain use, and stored rules must still load |
| A variable that is set from an inexact duration is unknown | Every failure that reads it is a suspect, even ten hours against a limit of one second |
| Try each such variable at both ends, as scenarios | A sum has one more scenario for each step, and ends miss a band |
| A fixed multiple of the instance's worst error for each variable | A sum has no such multiple, and a row does not count its steps. Timers would need a search of their own |
| **Ranges, in the scenarios** | Chosen |

## How it works

`ClockUse` sorts rules into three kinds, by their written text.

| The rule has | Its steps |
|---|---|
| One inequality in the time and one stored time, for each event and state. So do the one-line forms | Are tried at both ends, as before |
| Other tests of the time and of stored times | Are evaluated over ranges, by the evaluator that gaps use. Each stored time is off by the instance's worst error. Nothing more is kept |
| A guard on a duration, a timer's guard on the time, or a deadline from a duration | Carry a range for each variable that is set from the time |

The ranges lie in a scenario's variables, behind the stamped values. No row has them, so the binding never agrees with its row, and the code for bindings in doubt replays each of its events and timers. That is why timers, readers, children and checkpoints needed nothing new.
Release 0.4.0 passes over the extra bytes.

More outcomes can only turn a violation into a suspect. Ranges follow from the slice alone, so batches change nothing, which the property test checks with restarts and short entries.

A computed deadline that may be over a second off is left open. Otherwise its failure would hold the rule up until the last moment at which it could fire.

**A wrong turn.** The variables of one-line forms were at first left out, to save their analysis. A form whose `if` reads `time` then had ranges with exact stored times, and `AlikeRacersPropertyTest` found a false violation at seed 63.

## Cost

- Rules of the first kind are as fast as before.
- Those of the third replay each event, at about ten steps, and keep a record for each live instance. A tester (a model) measured the example that counts weekdays, whose timer tests the date: 248 bytes an instance against 110, and six times the steps. It kept up with 10,000 events a second.
- An instance of a rule that stores no time is followed only until its timers can no longer lead to a test of the time. In that example this is at most 7 of 67 days. `MeasuredTimesTest.anInstanceThatIsPastItsLastTestOfTheTimeIsNoLongerReplayed` took 488 steps before, and takes under 20.
  The tester's script measures the first days, so it still shows. To spare those too, a row's own timer would have to ask for a replay when its error reaches a guard's boundary. That was not tried.
- A range does not know that two of its terms are one time, so `total + (time - since)` grows by both bounds at each step ([N8959](bugs/N8959-ranges-left-needless-doubt.md), which also has two needless doubts of the first version).

## While both releases run

A suspect has another ID than the violation of the same step. So where 0.4.0 judges one of these failures too, as a twin or after going back, both verdicts may be stored.
A tester ran 0.4.0, this release, 0.4.0 and this release on one state, and found 58 steps with a suspect beside another verdict. Nothing was missing. That this is their cause was read from the code, and not traced in the run.
