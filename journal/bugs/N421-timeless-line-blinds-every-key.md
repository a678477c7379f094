# N421: one line that lacked its own time put every key in doubt

State: fixed

**Found by** a model that tried to break the fix of [N333](N333-keyless-refusal-is-misplaced.md) on real nodes. That fix caused it, and no release has it.

**How it showed.** A source with its own times left `time` out of one line. Three other accounts' violations were only suspects.

**Cause.** Such a line may be 1 s ahead, so its bound was always over 1 s, and keys go only with a bound of at most that.

**Fix.** For a line with keys, that allowance ends where the bound would pass 1 s. Its binding is in doubt from the bound's start, and stays so afterwards.

**Test.** `PostedTimesTest.aLineThatLacksItsOwnTimeIsAGapForItsKeysAlone`. **Cost.** None.
