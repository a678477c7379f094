# N2806: one-line rules took an event's two bindings in the wrong order

State: fixed

**Found by** a model that tested release 0.2.0, with `finds/verdicts/one_line_rule_takes_two_bindings_in_wrong_order.py`.

**How it showed.** Under `no transfer(wallet = sender) after transfer(wallet = receiver)`, a wallet's only transfer, to itself, was a violation. Under `only after` it was none.

**Cause.** An event took its triggers by their numbers, which follow the machine that the form is written out as. The manual says that they follow the sentence.

**Fix.** `Rule.turns` is the sentence's order, and routes are made in it. At level 2, a running version whose order differs ends its routes and gets new ones, as after a change of declaration. So it keeps its instances.

**Options that lost.** Renumbering the triggers would change verdict IDs and checkpoints. Doing that only for new versions would leave running rules wrong for ever.

**Tests.** `IndirectDoubtTest.aFormTakesAnEventsBindingsInTheOrderOfItsSentence` and `aRunningFormKeepsTheOrderOfItsMachineUntilLevelTwo`. The reference interpreter shares the compiler, and so had the same mistake. **Cost.** None.

**Three floors of `EveryHistoryTest` moved by 0.1 or 0.2.** Its seed 175 has such a rule, and so gained a failure that the brute force calls certain. Under a gap that is a suspect. The floors demand the same 544, 507 and 468 violations as before.
A second model ran the test on both releases: 0.2.0 has 544 of 605, 507 of 571 and 468 of 540, and this one has the same of 606, 572 and 541.

**Left.** A cluster at level 1 keeps the old order, as twins of 0.2.0 need, and the simulator's oracle does not know that. Seed 8000004023 is founded at level 1, has such an event 11 s before it is finalized, and so breaks `TRACE_ORDER`. `check` finds no violation for that event.
