# V30: a new rule had no past if its events were spelt otherwise

State: fixed

**Found by** four testers, all models, on real processes: of clients' records, rule changes, connectors, and suspicions from reading.

**How it showed.** `order.paid` was posted, and then `event paid from "order.paid"` and `shipped only after paid` were applied. `apply` said only "added", and
every earlier order's shipment was a false violation. The same happened past 64 undeclared names in a batch or 4,096 on a lane, after a rename, and for the
records that `kafka` passed over before any rule existed.

**Cause.** Lanes remember undeclared events by their spelling, and the past was looked up by the declared name. Spellings that were no names, and all
past the limits, were dropped or put under `undeclared`, which nobody looked for.

**Fix.** A spelling that is no name is logged as its hash. Whatever is not kept is logged as `undeclared`, which now means "anything", and so is a loss of a
source of all types. `PastTypes` gives an event a past if its name, its spelling or an event with that spelling was used, or if `undeclared` was used
before its spelling was first declared. A post with over 64 undeclared types is now taken, as the docs always said.

Lanes do this when they report their past, so the result is stored in the change. The first idea was to do it in the linker. But stored histories are
linked again at every start, and a running version would have gained a past that its checkpoints know nothing of.

**Tests.** `JsonAcrossChangesTest.aNewRuleHasAPastHoweverItsEventsAreSpeltAndHoweverManyOthersCame`, with `aNewRuleHasNoPastIfOnlyOtherSpellingsCame`
against needless doubt, and two cases of `RelayedEventsTest`. The testers' seven scripts pass.

**Cost.** Once `undeclared` is in a lane, every event that is declared later has a past. That includes clusters of earlier releases that were ever posted
a spelling that is no name. `--fresh` overrides it.
