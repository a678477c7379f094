# N7402: starting `agent --tail` on one more host withdraws every stored violation

State: fixed

**Found by** a tester, which is a model, on real processes of a32f0e7a.

**How it showed.** A host's only line was no event. The agent started without `--fresh`, and 5 of 5 true violations of an emitter's rule were withdrawn.

**Cause.** Any byte in any file made a gap from the time 1, for all types.

**Fix.** `TailOrigin` searches what it passes over, and sends one loss for each spelling, with the times of its first and last lines. The node turns a spelling into
types, or into nothing. What was not searched is a gap at the start itself, which casts doubt on what follows and withdraws nothing older.

| Option | Why not |
|---|---|
| From the oldest line, for all types | A host with last week's pods still withdraws everything |
| Relay the past as late events | Exact by key, but every old line may be a suspect |
| Search all of the past | Rules would wait for minutes, and free text has spellings without bound |

**Test.** `LogFilesTest#thePastIsAGapOnlyForTheTypesAndTimesOfItsLines`, `#aPastThatCannotBeReadIsAGapAtTheStart`, and `RelayedEventsTest#aLossOfOneSpellingIsAGapOnlyForTheEventsThatAreSpeltSo`.

**Cost.** A first start reads up to 32 MiB, and 256 KiB more for each file. A node of 0.4.0 takes each such loss for one of all types, over the lines' times.
A false violation that only an unsearched line would have averted is not withdrawn.
