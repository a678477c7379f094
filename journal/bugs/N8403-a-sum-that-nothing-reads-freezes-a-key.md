# N8403: a window's sum that nothing read put its key in doubt for good

State: fixed

**Found by** seeds 14000810046 with `--crowded`, 15100000007 and 15100000085, which broke `NO_NEEDLESS_DOUBT`. It was the commonest failure of new seeds, at about one in 200.

**How it showed.** Two events race, and a window's sum overflows in one of their orders. Every later failure of that key was a `window:` suspect, though no order could freeze the instance.

**Cause.** A sum overflows a step only if a line reads it. The engine asked only whether the event had some line, in any state, that read some window.
In those seeds the line was in a state that cannot be reached, or behind a line that surely held, or read another window.

**Fix.** A step is weighed by the lines that it may come to try: those of the states that can be reached, up to the first that holds over all of the windows' ranges.
No order of the events tries another line, so no violation can be false. It costs nothing for a step that is far from its limits.

**Test.** The three cases of `IndirectDoubtTest.aSumThatNoLineCanComeToReadFreezesNothing` failed before, as did the seeds.
