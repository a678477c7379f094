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
