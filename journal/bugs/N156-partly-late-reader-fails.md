# N156: a newcomer's event that only reads fails, though its bound reaches back before the step that it fails on

State: open

**Found by** the simulator, in one of 3,800 new seeds. It has not been tried on real processes.

**How it showed.** A posted hold truly came 80 ms before a close, and was stamped 480 ms after it, with a bound that covers that. It was a violation of "no hold on a closed account".

**Cause,** from reading that history. Nobody waited for its source, so the close had been judged, and the race was not seen. [N4](N4-bound-reaches-judged-time.md) logs such an event as late too. But a late event that changes no
instance leaves its binding exact, so the accepted one is judged at its stamp.

**What to try.** Make the accepted event's own failure a suspect, if its instance took a step within its bound.

**Test.** Seed 82001671 in `seeds.csv`. It has no scripted test yet, so another change may hide it.
