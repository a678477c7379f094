# N8902: wrong times that were told late withdrew too little, and too much

State: fixed

**Found by** models that read the unreleased fix of [N8551](N8551-wrong-times-told-late-withdrew-nothing.md). The engine alone then showed all three cases. No cluster has been seen to.

That fix withdraws a violation if its evidence has an event of the source whose clock was wrong.

| Case | Cause | Now |
|---|---|---|
| A false violation stood if over 32 gaps came to one lane in 10 s | The lane joins those, and the joint gap's source is `*`, which no event has | It stands for every source, as it does when it is told in time |
| A false violation stood if the event with the wrong time had only been counted by a window | Evidence does not list those, and more events could only have made the count worse | A `clock` gap may also take events out of a window. It withdraws the violations whose windows reach it, if its types feed them |
| A true violation was withdrawn though its own event decided it, as with `on hold if amount > 100 fail` | Nothing asked whether time or order could matter | A rule with one state, no variables and no use of time keeps its violations |

Each answer is the one that the same gap gives when it is told in time. That is also why `at most once` is still withdrawn, though no order could spare it: told in time, the gap leaves a suspect too.

**Tests.** In `WithdrawalTest`, `soDoThoseOfSeveralSources`, the first case of `andThoseOfEventsThatAWindowCounted`, and `butNotAFailureThatItsOwnEventDecides`. Each kind failed before.
`GapsInRacesPropertyTest.norIfTheWrongClockIsToldOfLate` holds the violations that stand to the true trace. It passed 104,000 random rules and traces. With no withdrawal for wrong times, 12 of the first 14,000 failed, and it keeps eight of those.

**Cost.** A source's late `clock` gap withdraws the window violations of all keys near it, since a window does not keep its events' sources. Each leaves a suspect. Nothing changes on an event's path.
