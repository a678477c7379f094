# Races

## The problem

Version 0.1.0 took every stamp as exact. Two processes on one host that handed a key over with no tag got up to 49% false
timeouts, because the `capture` was stamped a few microseconds before its `hold`. Now each event says how far its stamp may
be off, and a failure is a violation only if every order within those bounds fails too.

Three things make that harder than sorting with a tolerance:

- The harm can come much later. An ignored `capture` shows as a timeout 30 s on, and a `reopen` that swapped with a `close`
  shows at the next `hold`, perhaps days on.
- A busy key races all the time. One account has 30% of the standard workload, from thousands of sources.
- A verdict must not depend on batches, restarts or shards.

## Options

| Option | Why not, or why |
|---|---|
| Treat a race as a gap | Every racing capture and release would be inconclusive, and so would every busy key |
| Notice a race at its second event, and look back | The rows have lost the state from before the first, so only a guess is possible |
| Replay the slice when it fails | It needs every event for as long as the rule remembers: seven days for one of the examples |
| Keep alternative states in the rows | It ties races to code that is being replaced, and makes every row pay |
| **Look ahead of the rows, replay the few bindings that race, and rewrite their failures on the way out** | Chosen. Only the last was built |

A lane's frontier now means that no unlogged event *truly* happened before it. A shard stops short of the frontier by the
bounds of its newest events, so whatever could race with a step is known before the step is taken. That costs about a
millisecond of latency with good clocks, and up to a second while some source's bound is that wide.

## What a tag proves

A tag is a time. Our first thought was that it proves its bearer to be after every event up to that time. It does not: a
gateway with a fast clock tags a request, the service hands the work to another through a database, and the second event
looks as if it were the first's cause. No single number can tell causes from bystanders.

So a source signs its tags: it rounds them up until their low 16 bits are a hash of its incarnation. A tag proves an
order only if it is signed by the earlier event's source, or is exactly that event's time. It stays a plain time in every
interface. The price is that one unrelated tag in 65,536 passes for a proof, and that a chain through a third source is
followed only if the middle event is in the same slice.

That price proved too high, and a tag now carries its giver: see [what a tag carries](tags.md).

## Steps that commute

Replaying a busy key in every order is out of the question, so three kinds of pair are recognised from the rule's text:
events that change nothing, events of one type that read no field, and sums. A sum's order matters only for who crosses a
threshold. That is weighed when one fails, by trying the guard at the corners of the box that the racing amounts span.

We considered checking at every window whether a key is near its threshold, which would have been exact for small races.
It would have cost a step for half of all events, where the box costs nothing until a failure.

## Deadlines

A deadline is as far off as the event that started it, which may be days old. A history of bounds for each shard would have
made verdicts depend on how the key space is cut. So a row keeps the bound as a power of two, in four bits taken from the
number of its source. That leaves 16 million sources for a node.

Timers that fail nothing race too: `use only after login within 1m` forgets silently, and the next `use` fails. So the
instances that are about to expire are held against the window's keys before they go.

## Cost

Shares of the Java samples of one node of two, at 200,000 events/s of the standard workload, on a busy machine:

| Design | Finding races |
|---|---|
| One hash table of all the keys in a window | 16% |
| A table of the last few milliseconds, rare types taken whole, and chains built on demand | 8% |

The first made a whole cluster 22% dearer than 0.1.0 at 1M events/s (7.0 to 7.4 CPU-s per million against 5.7 to 5.9),
together with the other changes of that day. We had estimated 4%, by pricing a probe as if the table stayed in the cache.
The rows push it out.

## What the tests found

`RacesPropertyTest` stamps true traces wrongly, under random rules, and the simulator judges a whole cluster in true time.
Seventeen scenarios passed at the first run. All of these came from the random tests:

- **A reason that names the race is not deterministic.** Which race began a doubt depends on when the binding was last
  replayed. Suspects now all give one reason.
- **Events that commute can still move a deadline**, if their bounds differ: the first starts the timer, or the last
  restarts it. We had dismissed that as second order, and the simulator found it twice in 250 seeds.
- **Events that commute can lie on either side of a deadline.** Of two releases, the later in the trace had been lifted by 0.3 s
  and truly met a deadline that the earlier one missed. Taking them in the trace's order fired the timer in every scenario.
- **A tag puts its giver's next event and its bearer on the same nanosecond.** An unsigned tag from the bearer then passed for a
  proof about the giver. A source that has yet to learn the time cannot sign, so it now lifts by 2 to 257 ns, by its incarnation.
  A source that is too far ahead to sign still has the fault: seed 701372 of the simulator.
- **A time in a variable has an error.** A sliding window was broken by an event that a tag had lifted by 0.8 s.
- **A child dropped its doubt** while its parent's timer could still fire either side of the child's next event.
- **Unknown variables and timers that re-arm** multiplied scenarios without end, until such timers lost their exact times.

## What is still not exact

[The semantics](../docs/reference/exact/rules.md#semantics-where-races-are-not-exact) lists the cases. Most come from reasoning about gaps and about
races in two places, each of which sees the other's result and not its alternatives. One replay for both would remove them.

In 12,000 seeds of the property test, whose traces race far more than any real one, two gave a binding one violation more
than it truly had, and two gave a suspect from one engine where another gave a violation. That count predates the last few fixes.

## How far a proof reaches

Proofs chain through a slice's events, but for a reader with no proof of its own, and through at most 16 in a row that change nothing. An event with no proof also has that of the one before it from its source, if that is under 40 ms old and they were sent together.

Checking an event that is in a race takes five to ten times as long as one that is not.
