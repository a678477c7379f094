# Doubt: a side table of possible worlds

This was the first design. Its worlds and cases remain, but [a replay at failure](doubt-replay.md) has replaced following
every binding, and its limits.

## The problem

A violation may be reported only if it holds whatever the gaps held, and a slice that a gap cannot have touched must stay
exact. A gap with unknown keys touches all 200 million instances, and also those that do not exist. Gaps are rare, so the
engine must pay nothing while there is none.

## What was chosen

Rows follow accepted events only. For each touched binding a *case* on the heap holds the worlds that it could be in: one
for each state, with variables and deadlines as ranges. A step is a violation if it fails in every world. Bindings with
no case follow a *presumption* that is worked out from their row and the gaps. A world that needs an unseen event is
labelled with that event's types and stretch of time, and goes when no gap could have held such an event.

These were weighed on paper and not built, so they have no figures:

| Option | Why not |
|---|---|
| One "doubtful" bit in each row | It cannot mark an instance that only the gap created, or one whose row has ended. Clearing it needs the worlds anyway. Every row would pay |
| Put the worlds in the rows | Group moves, spilling and timers would all have to know of them, and a gap that proved empty would leave rows to repair |
| A static table of which states can stand in for which | It must allow for a key being used twice, so a hold that starts after a source of captures is retired is inconclusive for 3.5 minutes. That slice cannot have been touched |
| Keep each binding's events, and reason only when it fails | Unbounded for a hot key under a gap that never closes. It suits a stall, which is short, and the [scout](stragglers.md) does this |
| Label worlds with the set of gaps that they need | A partition silences thousands of sources at once, and the sets multiply |
| Report once every world has failed, at whatever step | The alert's time and message might be in no real trace. Ranges that conditions narrow give the token rule what this would have |
| A dropped event may or may not have happened | It did. Treating a lost `close` as optional leaves the account in doubt for ever |

## Figures

`journal/doubt/DeadSource.java` runs one engine on the four example rules, a token rule and a running total. A mishap
comes at 60 s, and a silent source returns or is retired at 120 s. Times are thread CPU time on a 32-core AMD EPYC with a
load average of 60 to 140, one run each, so compare them only with the first row.

At 1,000 holds a second for 600 s. Each cell is the share of the true violations from 60 s on that were reported, and the
time of the last one that was not:

| Mishap | µs an event | Heap | Settled once | Closed account | Holds end | Within hold | Tokens |
|---|---|---|---|---|---|---|---|
| None | 0.75 | 0 | 100% | 100% | 100% | 100% | 100% |
| 1 event in 1,000 lost | 2.5 | under 1 MB | over 99.5% | over 99.5% | 100% | over 99.5% | over 99.5% |
| `capture`, `release`: returns | 3.9 | 27 MB | 100% | 100% | 100% | 100% | 100% |
| `capture`, `release`: retired | 5.1 | 27 MB | 85%, 149 s | 100% | 87%, 130 s | 88%, 139 s | 100% |
| `hold`: retired | 14.5 | 77 MB | 85%, 179 s | 100% | 100% | 84%, 169 s | 100% |
| `close`, `reopen`: retired | 2.7 | 6 MB | 100% | 88%, 124 s | 89%, 130 s | 100% | 100% |
| `write`: retired | 0.95 | under 1 MB | 100% | 100% | 100% | 100% | 89%, 121 s |
| Every rule new at 60 s | 18.3 | 99 MB | 63%, 269 s | 99%, 64 s | 0% | 93%, 108 s | over 99.5%, 62 s |

The times are those that the rules' own durations allow. The 0% is right too: a hold's key may have been open for 7 days.

At 60,000 holds a second for 150 s, which is past the limit on work:

| Mishap | µs an event | Heap | Reported |
|---|---|---|---|
| None | 1.7 | 0 | All |
| A whole second lost | 2.6 | 138 MB | 97% to 100% of each rule's |
| `capture`, `release`: returns | 1.9 | 9 MB | All, those held back at 120 s |
| `hold`: retired | 3.5 | 8 MB | None of the three rules that `hold` changes, by 150 s. All of the others |

On three nodes pinned to three shared cores, `bench --rate 400000 --sources 100 --seconds 45 --profile overload --seed 12`
made the emitters drop 2.2 million of 24 million events. No verdict was wrong, and 53% of the planted violations were
conclusive. There were 1.7 million inconclusive verdicts, and alerts were up to 76 s late. Two thirds of the shards' time
went to doubt, so an overload that reaches dropping takes much longer to work off than one that does not.

## What went wrong

- **Exactness does not scale, and I expected it to.** With room for a million cases a rule, following every binding cost
  28 µs an event at 10,000 holds a second, nearly all in cache misses and collection. A cheaper queue and fewer cases
  brought it to about 14 µs at 20,000. That is still ten times a plain event, so past fixed limits a rule now stops
  following and holds its failures back. The price is that long-lived rules at full load need `gaps dismiss`, and that
  twins may then differ between violation and inconclusive.
- **One lost amount made a running total slow for ever**, on the hot account too. The total may have overflowed, so it can
  never be certain again. Such bindings are now only listed, and looked up when their row fails.
- **A drop costs about 20 µs**, with its cases and its three reports, so under overload dropping is dearer than keeping.
  With no room left, drops are now treated as a gap with unknown keys, and get no case and no report of their own.
- **Overflow makes doubt endless** for any rule that adds or subtracts a field. Assuming that unseen events do not
  overflow would end it, but a real trace could then contradict an alert. The `reason` explains it instead.
- **The property tests passed 6,000 seeds with four false-alert bugs in the code.** A late event was taken as allowed
  for by a gap that had been widened after the fact. A rule short of room forgot an instance that was out of step with its
  row. A held-back violation ignored news that came late. An event that lacks a key was not applied to instances that only
  a gap had created. The first two came from more seeds. The last two came from asking why a planted bug was not caught:
  random rules seldom have events whose keys are not one inside the other.

## Planted bugs

300 seeds each, before the last two fixes:

| Planted | First seed that failed |
|---|---|
| Hidden worlds never save a step | 2 |
| Timers open no case | 10 |
| An absent binding's case is dropped unchecked | 14 |
| Doubt ends with its gap | 16 |
| Imagined steps never overflow | 58 |
| A late event releases what it may have prevented | 71 |
| Late news leaves stored cases alone | 162 |
| A late event that lacks a key is forgotten | None. A scenario was added |
| Events that lack a key skip unseen instances | None, because the real code had nearly this bug. Two properties and a scenario were added |
| A comparison narrows a range by one too many | None. `StepTest` was added |

## What counts at a gap's edges

A dropped event did happen. After a lost `close`, a `hold` on that account is a violation, whose evidence shows the drop. It is a suspect if a step since the drop
raced, or if error bounds may have decided a deadline or a window. A hold whose `capture` was lost
is reported when the drop is, and as a suspect at its deadline, whose `reason` names the drop.

Error bounds count at the edges of a gap. One that starts within the bound of an event or a deadline, or before every order of a race has failed, may have held an event
that came first. So may one that ends within the bound of an event that it could undo. Where a gap or a drop meets a
[race](../docs/reference/semantics.md#races) in one binding, that may be in any state until its later steps settle it.

A `clock` gap of one source, or a `delayed` gap, moves only its own events. Where those can change nothing, another event's failure is a violation.

A gap that can only bring failures forward saves nothing. A fourth charge under `at most 3 times` is a violation whatever
charges were hidden, and so is a timeout under `A followed by B` if only As were. This is recognised for the `at most`
forms, and for rules of up to 16 states that have no variables and no parent instances.

In any rule without variables, a step is also a violation if a gap could have spared it only through another failure, since the instance opened, that has had no violation.
Under "never both", a hold that is captured and then released is a violation though releases were lost in between: one of those would have broken the rule sooner.
Such a violation shows the accepted events, and has a `reason` which says that the true failure may be another.

If an overflow that is dismissed could have started instances that other gaps then met, those gaps take over its doubt, and grow to cover it, until they are dismissed too.

The past of a new rule is a gap of those of its types that the cluster had accepted, under any name or `from`. If the cluster could not keep the spellings of undeclared events, or passed records over unread, every event that is declared later has a past.

## What each cause of a gap knows

| Cause | What is known | `cause` in a verdict |
|---|---|---|
| An emitter's buffer overflowed, or a line has `"lost": true` | Type, keys and time | `dropped` |
| The same, in a [mass loss](../docs/reference/gaps.md#mass-loss) | The types, the stretch and the number | `overflow` |
| An event was older than what had been judged | Type, keys and time | `late` |
| An event was malformed, or over 1 s in the future | Type, keys and time if they could be read, and otherwise the stretch | `dropped`, `malformed`, `future` |
| A source was silent, paused, or behind what had been judged, for longer than the cluster waits: 30 s by default | Its types, from its last promise on | `silent` |
| A source died with events unsent | Its types, and the stretch | `died` |
| An [OTLP receiver](../docs/otlp.md#without-numbers) takes records that have no numbers | Its types, and all the time that it runs | `sampled` |
| A fault or backpressure may have [kept out posts](../docs/posting.md#when-posts-are-kept-out) that have no promise | The posted types, and the stretch in which such events really happened | `delayed` |
| A post was [refused](../docs/reference/exact/feeds.md#posting-refused-posts), and not sent again at once | Type, keys and time if they could be read, and otherwise the moment | `late`, `malformed` |
| An operator vouched for a disk that lacked acknowledged events | The stretch, and the types of each emitter that returns. With `--restored`, every type, from what each shard had judged | `vanished` |
| A shard [lost both copies](../docs/reference/operations.md#a-restored-disk), and started again | Every type, and all time until then. Only that shard's keys are in doubt | `forgotten` |
| A source's times were uncertain by over 1 s | Its types, and the stretch in which the events really happened | `clock` |
| The cluster had to [guess the time](../docs/reference/faults.md), as after every machine restarted and no emitter ran on | The types of rules that measure time, and the outage | `clock` |
| A shard had [more events in one moment](../docs/reference/exact/running.md#scaling-crowds) than its node's memory can check for races | The rule's types, and the stretch | `crowded` |
| A shard gave up a rule that [met a bug](../docs/reference/exact/running.md#scaling-a-rule-that-meets-a-bug), or that was [removed](../docs/reference/exact/rules.md#changing-rules-removing-a-rule) in a storm or when memory was full | The rule's types, from where it stopped | `abandoned` |
| A rule was [suspended](../docs/changing-rules.md#suspending-a-rule) | The rule's types, from then on | `suspended` |
| A rule is new or changed | The types that the cluster had accepted before | `past` |

## What doubt costs

A verdict depends on its binding's events and on the gaps, and never on a node's load or memory. Only withdrawals depend on how shards are cut. Twins
compare a digest of their doubt along with that of their instances.

Under a gap with unknown keys, most events cost nothing extra. Only a step that fails is reasoned about, from the last
steps that its instance remembers. What else is kept counts in the [memory for instances](../docs/contributing/engine.md#when-instances-do-not-fit-in-memory),
as does a checkpoint's copy of it. When that memory is full, all of it but the drops' keys goes to disk.
If the disk is full too, the cluster refuses events. `gaps dismiss` or removing the rule ends that. If a node restarts before it has, dismiss again.

| Kept | For | Bytes | Until |
|---|---|---|---|
| A mark | A binding in doubt that ignores an event, or ends while an unseen instance could go on. None is needed if an overflow could have held the binding's own event | About 130 | That instance has timed out |
| A case | A dropped or late event with keys; a parent instance that takes a step in doubt, and its children; an instance that fails in doubt and lives on | About 400. Its events take several microseconds | The binding is exact again |
| Keys that have not been quiet | In a rule whose parent's event renews timers, each binding with an event in the first timeout after a gap, and the children of such a parent. Meanwhile all of that rule's events take about a microsecond more | About 100 | It has had no event for as long |
| A drop's keys | The latest 1,000 of a rule, for [withdrawals](../docs/reference/gaps.md#withdrawal) | About 100 | An hour has passed |
| A violation | One that a gap holds back | About 80, compressed. Under 1 stays in memory | The gap proves empty or is dismissed |

A mark or a case on disk keeps about as much memory as [a race does there](../docs/contributing/engine.md#when-instances-do-not-fit-in-memory). A parent's event brings back those of all its children for that step.
A gap that stays open, or whose doubt never ends, keeps adding to these, and to every checkpoint. Retire a source that is gone, and dismiss a gap
that you can vouch for.

A drop with keys costs more than an accepted event, which is why a lane takes only about 1,000 a second. The drops of a mass loss
never leave their lane. A rule names its latest 32 closed gaps one by one, and joins older ones. A binding
does so with its drops from the third on. A joined gap has an ID of its own, which changes as it grows, and ends when you have dismissed that or
each of its parts. Past 1,024 parts, or 64 for a binding, it forgets the older parts' IDs.

## Where doubt is wider than it need be

These give a suspect where knowing every event could give a violation. All are about bindings that a gap may have touched.

- An instance remembers how it opened, its last arrow and its last change. Before those, it is taken to have been in any
  state that the rule's text allows, with any values. So a busy one may give suspects at its first failures after the gap.
- Of the events that a binding ignored, and of its earlier instances, only the last time and the states that they may have left are remembered.
- A failure that a gap may have brought about counts for one later step of the same instance. That step uses it up, even if it is only a suspect.
  It does not count in a rule with variables, or for an event that can change no instance.
- Where a parent's event renews its children's timers, a hidden child is taken to live until it and its parent have had no event for a
  timeout. If the parent has an instance of its own, it is taken to live for ever.
- After a gap that was announced late, every binding of the affected rules is taken to be in any state. After a late event, the
  matching ones are.
