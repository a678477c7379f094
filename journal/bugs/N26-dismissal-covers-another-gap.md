# N26: dismissing a gap also dismissed later drops of other sources

State: fixed

**Found by** a model that tested as an operator, on real nodes.

**How it showed.** An operator dismissed the three gaps that one account's suspect named. Another account then had a false violation, for a
deposit that another source had dropped later.

**Cause.** A binding's drops from the third on were joined under an ID made from the third alone. That ID stood for other drops in each binding, and
kept growing after the operator had seen it.

**Fix.** The ID is made from all the parts (`Joined`). An earlier ID covers only the parts that the gap had then.

A tester's reading led to a second way to the same harm. A late event that lacks a key leaves a pin, and the next one replaced that pin with
its drops, so dismissing the later gap ended both doubts. The new pin now takes over the drops.

**Tests.** `DropScenariosTest.dismissingJoinedDropsLeavesThoseThatCameLater` and `dismissingTheSecondOfTwoSuchEventsLeavesTheDoubtOfTheFirst`.

**Cost.** See N20.
