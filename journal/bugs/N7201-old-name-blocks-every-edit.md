# N7201: below level 3, a member named like `a[0]` blocked every edit

State: fixed

**Found by** a tester, which is a model, on real nodes of 0.3.0 and 0.4.0.

**How it showed.** A file read `from "items[0].sku"`, which 0.3.0 takes for a member's very name. Through a new node no team could apply anything until the upgrade was finalized.

**Cause.** `NewForms` looked at every declaration, and not at what the edit adds.

**Fix.** A spelling that the event has in force already is passed over. The forms of level 4 cannot be in force below it, so they have no such case.

**Test.** `RefusedEditsTest.aNameWithABracketThatIsInForceAtLevelTwoBlocksNoOtherEdit`.

**Left.** Newer nodes also read such a path into a real array, where 0.3.0 finds it missing. Release 0.5.0 is not meant to run beside 0.3.0.
