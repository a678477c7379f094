# N314: a source with its own times had events refused just after a silence

State: open

**Found by** the simulator, in seed 94005031.

**How it showed.** A source whose own times lag by 385 ms was cut off for longer than the cluster waits. Its events of the first second after the cut were refused as late, like those from within it.
Two nodes were isolated and messages were being lost in that second. Each refusal was reported as a gap, and no accepted event was lost.

**Cause,** from the history and from reading. The frontier had run on, to 300 ms behind the clock, and stops only when the lane hears the source again. All that the source dates before that is late, so with a longer lag even some events
that it emits after it was heard are. The oracle excuses losses only until the first answer for an event from after the silence, and a refusal is such an answer.

**Design,** not built. The product seems to do as the docs say. The oracle's excuse could last until the first event that is *accepted*, for a source with its own times. That loosens it, so it was left for somebody else to check.

**Test.** The seed, in `seeds.csv`.
