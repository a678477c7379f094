# Lengthening a timer in place

An edit that lengthened a timer which fails used to make a new version. Live instances kept the old deadline and timed out, which is what the edit was meant to stop.
It now applies to them, and deadlines count from the same entry.

| Design | Against |
|---|---|
| A deadline is a function of the entry and of a list of edits | About 60 places read a fixed duration. Rows, rings and digests derive deadlines from it, and twins hear of an edit at different times |
| Rewrite every row at the edit | A pause as long as the state is large, also for rows on disk. What races and gaps keep must be rewritten too |
| A deadline with `since` | One that has passed already would fire 1 ms late |
| One more state, which waits for the difference | Every later instance that outlives the old duration leaves the sieve, and its evidence loses the event that entered the state |
| That state for waiting instances, and a second with the whole duration for new entries | Each arrow to the state gains a guard on the time |

Only the last was built. The result is an ordinary machine, so rows, the sieve and the scout needed no change. Engines size their arrays by state once, so a version has room for eight edits of each
failing timer. The next makes a new version, and `apply` says `changed`. A change that an earlier release stored still links to the version that it did then.

## What had taken a lifetime to be fixed

Doubt ends when the instances that a gap may hide have timed out. If they live longer and the doubt does not, the next event that needed one is a false violation.

| Kept with an end | Now |
|---|---|
| The doubt of all bindings | Is worked out again at the edit |
| Marks, and the keys that have yet to be quiet | Those that are live at the edit are put off by all that it adds. This visits each once |
| A parent's mark that had expired | Counts by the timers of its own time. Twins remove such marks at different times, so by the new timers it would count in one twin only |
| The doubt from windows and look-ups | Is stored by the first text, and put off when it is read |
| A timer whose start is unknown, after a race too large to try | Is lengthened if its latest deadline is |
| The error of a time that a timer stored | Unchanged, so such a rule gets a new version instead |

## Tests, and what they missed

`LongerTimersUnderGapsTest` and `LongerTimersInRacesTest` compare with the reference on random rules, and passed with `-Dseeds=800`. To see what that is worth, each of the first three mechanisms was taken out in turn.
Of 1,800 random cases with gaps, 2 noticed the first and none noticed the marks or the quiet keys. So each has a scenario in `LongerTimersTest` that fails without it.

- A late event that can only end an instance is no suspect, if the rule has two states. That was asked of the machine with its copies, so a twin that had heard of the edit gave a suspect and the other did not.
- One of the first 24 simulator seeds failed, because the oracle knew nothing of the limit of eight.
- The first test of races wanted the same verdicts, up to the edit, from an engine that never hears of it. That cannot hold for a deadline that races with one after the edit, and need not: it is judged only after both.

## Left as it is

- The stamped deadline decides which side of the edit it is on, as an event's stamp does for a limit.
- An older version that still lingers is compared with the first text of its successor, and not with the longer timers.
