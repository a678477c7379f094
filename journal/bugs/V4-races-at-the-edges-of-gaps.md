# V4: races left out dropped events, late events and the edges of gaps

State: fixed

**Found by** models, with the simulator's seeds and by trying the documented limits. A model then searched small random machines, with up to
ten stamped events and two gaps or drops, against sampled fillings and true times. That found 20 false violations in 35,000 cases.

**How it showed.** False violations. An `open` at 5.0 s ± 0.4 was a violation though a gap that could hold `unlock` began at 5.1 s. So was one
that raced with a dropped `unlock` stamped just after it, or with the `lock` that ended a gap's doubt. So were failures that neither a gap nor
another order spared alone.

**Cause.** Doubt took each step at its stamp, and the search for races followed only the rows. Neither knew of the other.

**Fix, at the failing step.**

- It looks ahead in the ledger for gaps that start within its bound (`Edges`). They hold it back, so it follows if they prove empty.
- Its replay widens each gap by the worst bound that the row remembers (`Timeline.widened`).
- If it has a racer, or meets another instance in some order, any gap that bears on its binding holds it back.
- A case that dropped events have made stray from the rows is kept until nothing can race with its last such step (`DropDivergence`).
- A merge of shards that were cut inside a key keeps both sides' lists of the held-back failures that race. One list replaced the other, so a gap that proved empty released false violations. A tester found this by reading.
- An observer is tried before a deadline by the race judge of V2, and in every order with a dropped event that another writer may follow.

**Fix, at earlier steps.** The two are not multiplied out. Where they meet, the binding gets a case in which it may be anything, and its later
steps narrow that as they do after a late event. The worlds rest on the gap, so a violation still follows if that proves empty.

| They meet where | What happens |
|---|---|
| Two writers race while a gap or a drop bears on the binding | Anything, after each of them (`Edges.inAnyOrder`) |
| A gap comes while orders disagree about the instance. This was the commonest | The replay tells when they are about to agree again. Anything, from then (`Edges.settle`) |
| An event is within the bounds of a deadline that only a gap or a drop started | The timer fires on both sides of it (`Case.meet`) |
| A gap starts within the bound of an event or a deadline, which may leave no row | Anything, resting on the gap that is about to start (`Edges.startWithin`) |

**Tests.** `GapsInRacesTest`, `GapsAndOtherOrdersTest`, and `GapsInRacesPropertyTest`, which loses events from stamped traces. With the first three
rows the search found two false violations in 110,000 cases, and with the last, one in 30,000 more. A last 47,000 found two more, with drops. One was a gap that starts within a dropped event's bound, and the other is a mark without a bound, which is left. The rest are fixed.

**Cost.** In that search, where nearly every case has both a race and a gap, 3% of the violations became suspects. Under a gap a binding that
races has a case, so its events take three to four times as long (37 µs against 12, on a busy machine).
A rule with races in a stretch shows all its timers to the reasoning about gaps. So does one in whose stretch a gap starts, with all its events. A stored case has optional fields at
its end, so old snapshots are read.

**What failed.**

- Leaving out writers that commute in some state missed most races: two events that a state ignores commute there. They must commute in all.
- A replay may run past its stretch, and kept what it had come to. A settlement out there was lost in one twin, and their digests differed (seed 81000201).
- A drop's uncertain worlds made a suspect silent, since the binding had been reported once. It is now news again.
- A timer that was let fire after an event never did fire if the event was ignored, since it was overdue by then.
- The scout took a reader that fails within the bound of a deadline to be clear of races, while a gap now held it back (seed 70004369). It leaves those to the rule.
- Rejected on paper: putting the gap's worlds into the search for races. Its suspects are final, so a gap that proved empty would have released nothing.

## The last coincidences

| Case | Now | Test in `GapsAndOtherOrdersTest` |
|---|---|---|
| A mark kept no bound, so a timer that only a marked event had started fired at its stamp | A mark keeps the worst bound of the steps that it stands for, and lasts as much longer as they may race | `anIgnoredEventsBoundCountsForTheTimerThatItStartsAfterAGap` |
| A gap that started under 3 s after another of its types was not tried before earlier steps | It is, unless an overflow of those types covers the step itself. So the pieces of a mass loss still give no cases, but for steps between two of them | `aGapThatSoonFollowsAnotherMayHaveHeldAnEarlierEventToo` |

Both fail without the fix. From reading: a dropped event, and a failing one whose case is kept, did not allow for a gap that ended within their bounds. They now do.

A start within an event's bound no longer makes its binding anything. If the event has one order, the gap's events are tried before it like any others (`Case.afterEarlier`). That is `aGapInAnEventsBoundCountsOnlyIfItsTypesMatterThere`.

**Cost.** A mark has a few more bytes, and lives a second longer. Those of earlier releases are taken to have 50 ms. During a mass loss, events with bounds take the slow path.

## A search with late events

A model then searched one key of random rules with three to five states. Each case had up to seven events with bounds from 0 to 800 ms, some dropped or late, and up to two gaps, some told late. Violations that stood were compared with 150 sampled
true traces. The first 320,000 cases had 26 false ones, in runs between which some were fixed, and the next 160,000 had three. `CoincidencesTest` has a small form of each kind, and all of those fail without the fix.

| What was missed | Now |
|---|---|
| An exact dropped event, or an exact event that ended its effect, was taken to race with nothing. The other step may have a bound | A case remembers its last step astray, exact or not, and asks whether a later event may have overtaken its deadline |
| Two events that commute are taken in one order, though a gap may lie between them | A gap that starts within one's bound counts for the later ones too |
| A stored case's deadline was not tried against a gap just before it, nor one that only a drop started against a gap just after | Both are |
| A key that started twice got a case that ignored a gap within that event's bound | It allows for it |
| Marks ended, and a stay counted as free of gaps, with no margin | Each has a second or two |
| A parent's deadline was not raced where only a gap had ended the child | It is |
| A returning source's late event kept only the worlds that its gap had given the row. Other orders had more | If the binding has any error bound, it may be anything, as after a newcomer's |

**What that left**, which [W23](W23-races-that-meet-other-doubt.md) took up. The cases of races alone in `docs/semantics.md`, such as stored times with bounds under 4 ms. A search of race orders showed that once in 110,000 cases: an exact event 74 µs inside a sliding window, whose oldest step the row had forgotten.

The last three finds were fixed. A last 60,000 cases found two more false violations.

One is fixed. Two events raced whose order mattered only with a hidden event between them, and the gap bore on nothing until one had opened the instance. A gap within a racer's bound now counts if that racer leaves an instance
(`Edges.sinceEarliest`). `CoincidencesTest.aGapMayLieBetweenRacersWhoseOrderMattersOnlyWithIt` fails without that.

The other is a child's timeout in a rule with parents, after a gap and a dropped event of the parent. It was not traced, and its case was not kept. W23 found two of that shape, and fixed them.

A third is known from reading: a dropped event that races only through an event of its own type, with which it commutes. W23's searches never showed it.
