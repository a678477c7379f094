# N7015: dismissing one source's overflow uncovered another's drops

State: fixed

**Found by** two models that tested 0.4.0 separately, on real nodes.

**How it showed.** Two sources overflowed together. The second one's gap was listed as one instant, up to 4.7 s after its drops. The operator dismissed the first one's gaps, and an order whose approval the second had dropped got a violation.

**Cause.** To make [losses cheap](../cheap-loss.md), a lane moves a piece's start into what an earlier notice covers. That notice had another ID and source, and could be dismissed alone.

**Fix.** A start moves forward only within notices that are logged under the same source. A piece that joins another source's loss is logged as of several, and the first such piece starts with that loss, or where it truly did if that start has been judged. Whoever dismisses a notice so speaks for all
the drops that rest on it.

**Two wrong guesses.** The first version kept each piece's own source, and moved no start within another's notice. `MassLossesTest` showed that sources which overflow in turn then have a start each. The second moved such
starts back, which is always safe. That alone shared too few, as a round time before each piece is seldom the same.

| Not used | Why |
|---|---|
| Never moving a start forward | A piece usually starts just after the frontier, so there is no round time before it to share |
| Moving only the notice's place | It is then late news, which costs more than a start, and a violation could be told and withdrawn in between |
| One ID for all the pieces of a stretch | The first piece already names its source, so dismissing that would clear the others' drops |

**Test.** `LoggedOverflowsTest.aPieceRestsOnlyOnNoticesWhoseDismissalSpeaksForItsSource`.

**Cost.** At most one more start for each stretch. A gap no longer names a source that joins another's loss, and may outlast the dismissal of the first source's over the time that they share.
