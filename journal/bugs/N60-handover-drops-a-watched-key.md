# N60: after an edit, a live key was watched by neither text

State: fixed

**Found by** a model that tested the fix of V37 on real nodes. That fix had caused it.

**How it showed.** A rule starts its instances `if abroad`. After an edit and a reset of its total, a domestic spend over the limit broke both texts and got no verdict.

**Cause.** `Handover` took any event with an opening line as one that starts an instance of the new text, whatever that line's guard.

**Fix.** It counts only if the opening line has no guard, or only conditions on fields that the old line has too, and no earlier line can take the event silently.

**Tests.** `RuleEditsTest.aKeyIsNotHandedToATextWhoseGuardMayNotTakeItUp`.

**Cost.** A busy key of such a rule stays under the old text until its instance ends.
