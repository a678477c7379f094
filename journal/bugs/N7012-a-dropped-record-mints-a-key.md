# N7012: a dropped record that may have been no event minted a key

State: fixed

**Found by** a model that read the engine of 0.4.0, and showed it with `check` and on real nodes.

**How it showed.** `created(order: new key, op: text) if op == "insert"`. An update of last week's order was dropped. The order's `shipped` was then a violation of "only after paid", though its payment lay in the rule's past.

**Cause.** `Step.isFirstOf` forgot all hidden worlds at a minting trigger, before any guard was tried. A dropped record whose event has an `if` may have been no such event.

**Fix.** A step knows whether it stands for one event, at most one, or any number. Only the first mints. Windows already did so. An accepted event that fails its `if` never reaches the engine, since the feed leaves it out.

**Test.** `NarrowDoubtTest.aDroppedRecordThatMayHaveBeenNoEventMintsNothing`, which fails without the fix.

**Cost.** If the dropped record was the insert, the key keeps a doubt about its past, beside the drop's own.
