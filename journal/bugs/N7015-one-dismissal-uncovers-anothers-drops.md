# N7015: dismissing one source's overflow uncovered another's drops

State: fixed

**Found by** two models that tested 0.4.0 separately, on real nodes.

**How it showed.** Two sources overflowed together. The second one's gap was listed as one instant, up to 4.7 s after its drops. The operator dismissed the first one's gaps, and an order whose approval the second had dropped got a violation.

**Cause.** To make [losses cheap](../cheap-loss.md), a lane moves a piece's start into what an earlier notice covers. That notice had another ID and source, and could be dismissed alone.

**Fix.** A start moves forward only within notices that name the piece's own source, or several. Whoever dismisses one of those speaks for the piece's drops too. Within another source's it moves only back.

**A wrong guess.** The first version moved no start at all within another source's notice. `MassLossesTest` showed that sources which overflow in turn then have a start each, though moving back is always safe.

| Not used | Why |
|---|---|
| Never moving a start forward | A piece usually starts just after the frontier, so there is no round time before it to share |
| Moving only the notice's place | It is then late news, which costs more than a start, and a violation could be told and withdrawn in between |
| One ID for all the pieces of a stretch | The first piece already names its source, so dismissing that would clear the others' drops |

**Test.** `LoggedOverflowsTest.aPieceRestsOnlyOnNoticesWhoseDismissalSpeaksForItsSource`.

**Cost.** A source that is alone in its entry, and starts just after the frontier, may have a start of its own. It was not timed.
