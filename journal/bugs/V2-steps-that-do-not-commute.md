# V2: steps were taken to commute that do not

State: fixed

**Found by** models: a review of the engine, a seeded search over races' orders, and new simulator seeds.

**How it showed.** False violations with no fault. Under `no charge after charge or refund`, a refund and a charge that raced gave a violation,
though with the charge first nothing fails. So did a limit whose failing line is `-> done`, a failing line that sets its total, a total that
crosses into another state, and a sum that only another order would have refused.

**Cause.** `Commutation` called any lines that add to totals and fail on a threshold *sums*, and let all sums commute, less a list of exceptions.
It looked at what a sum does when it does not fail, and hardly at what it does when it fails.

**Fix.** Sums now commute only if failing changes nothing else. If a threshold decides what becomes of the instance, or an opening can fail,
they commute *roughly*: up to 8 that race are tried in every order, and only a larger race falls back on `Margins`. Even that is refused where a
crossing can change what a racer does, which includes `done` and a racer that fails only before it. `Margins` remembers which sums were refused.

Adding an exception for each reported shape was tried first, and the searches found the next shape each time.

**Tests.** `OpeningsAndEndingsTest`, `SeeminglyCommutingTest` and `SmallRacesTest`. `EveryTruthPropertyTest` holds each random trace against twenty
true timelines, and against a search of every order with the reference interpreter, so it also fails on a needless suspect. A third of its traces
use the shapes that have short cuts.

**Cost.** A key whose limit refuses amounts is replayed whenever two of its events race, which takes five to ten times as long as a plain step.

**Since then,** a total is unknown after a large race in which some order may refuse a sum, so a later failure that depends on it is a suspect. `RefusalsInLargeRacesTest` covers that.
