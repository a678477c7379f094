# N2710: an unsafe edit slipped past the check for instances

State: partly fixed

**Found by** a tester, which is a model, with `finds/teams/unsafe_edit_slips_past_check.py`.

**How it showed.** An event was accepted 2.7 s before the edit took effect, and the edit was not refused.

**Cause.** `InstanceCheck` looked only up to its question, and then waited for the rule's whole lag.

**Fix.** Lanes count the rules' events before and after, and any difference refuses the edit. So do windows and look-ups. A rule that remembers nothing is not checked.

**Test.** `SameFileNameTest.itIsRefusedIfAnEventComesWhileTheShardsAreAsked`.

**Cost.** Such an edit is refused under traffic, even with no instances.

**Left.** An event between the second count and the lanes' markers is not seen. Closing that needs lanes that can abort a change, or refusing such edits always.
