# S5: oracles that were loosened after they failed

State: partly fixed

**Found by** models that read the history of the simulator's checks, undid each loosening and ran thousands of seeds.

**How it showed.** `SeedsTest` passed while cluster time lost a suspension in 2% of seeds. Exemptions had been added where seeds failed, and those seeds were never put in `seeds.csv`.

| What was loose | Now |
|---|---|
| After any fault of a node's clock, a lost event's gap could lie anywhere earlier, and its slice could have false violations | Both exemptions are gone |
| A wrong clock excused a gap from the start of the run | It reaches back by that clock's error |
| One ID could have two meanings in a rule that reads dates | Gone, with the fix of [V14](V14-rules-that-read-dates.md) |
| A step could be both the scout's violation and a suspect | `SCOUT_AGREES` fails if any copy publishes both. The seeds that `seeds.csv` excuses from it show what is left of [V23](V23-violation-or-suspect-by-chance.md) |
| Nothing compared cluster time with the truth | `KEEPS_TRUE_TIME`. In its first 800 seeds it found five faults in the new fixes of [N1](N1-leaders-clock-jumps-ahead.md), V12 and V13, which no verdict showed |
| `RacesPropertyTest` gave all events one bound in rules that store times | Gone. `StoredTimes` has made it needless, and 2,500 seeds pass without it |
| Failing seeds were not kept | Over 100 were added. One whose bug is open names the invariant that it may break. It may also pass, since every change to the product gives it another history |

Some checks failed right runs, and were replaced:

| Check | Why it was wrong | Replacement |
|---|---|---|
| `TimeScale` | It converted times by events of a suspended source, which are stamped seconds early | It leaves those out |
| `ClockLimits` | Clocks counted as settled 8 s after a fault, even if the cluster had no leader until its operator acted | The trouble lasts until then |
| No gap for a fault of the cluster | The cluster now reports an outage that it could not measure | Allowed only in a run that did guess, after a loss of power with a cut, a delay or a pause, or after two that left no node with the time |
| An accepted event is never late | One whose bound reaches into judged time is now logged as late too | No violation is demanded after it, if its loss was excused anyway and its binding names that gap |
| Posts of one client with one stamp are in the order of their sending | In seed 64000117 a failure under a `delayed` gap seemed to have no verdict. A client had given up on a `hold` in a paused node, and then sent the `capture` there. Both got one stamp, and their random incarnations put the `capture` first, so no step failed. Only a post that follows a 200 is promised an order. The guess that V21's fix had lost the verdict was wrong | A binding's verdicts must match the trace with a post that was given up either before or after those that tie with it. Other ties keep their order |
| Suspects may be sampled from when a mass loss truly began | In seed 70003470 a suspended source stamped its lost events 4 s early, so the loss and its sampling lay there | From the earlier of that and a suspended source's own reading of the time. That excuses sampling, and no other doubt |

A model that had written none of this then read every changed test. It found 35 changes sound, and six that were looser than they need be. Five were tightened: a guess is excused only if
no node had the time, a wait for a vouch only while no leader gave it, and a late gap only for the events that it overlaps. Two marks of fixed bugs went. The old seeds also run
without the new fault, which had changed their draws.

The sixth was that the reference interpreter shares `Handover` with the product, so tests of edits compared that decision with itself. `EditsKeepTheirPromiseTest` now runs each text alone over
the whole trace, with no handover. A step of a live instance that breaks both must have a violation or a suspect by then, and each violation must have a failure of its own. It fails on the code from before the second fix of
[V37](V37-handing-keys-to-a-new-text.md). In the first draft of that fix it found a key that was forgotten at an event on which only the past makes the new text fail.

A second such review found that this check let one failure pay for many violations, and dropped a key once its old instance had ended. Its stricter form shows N172,
[N171](N171-edit-shifts-a-keys-rounds.md) and what is left of V37, and found [N140](N140-failure-again-after-an-edit.md).

Three more were tightened with [N130](N130-proofs-through-readers.md), [N156](N156-partly-late-reader-fails.md) and [N230](N230-overflow-in-a-race.md):

| What was loose | Now |
|---|---|
| A partly late event excused the rest of its slice, and its gap's cluster time was compared with true time | One that changes no instance excuses only its own failure, and no withdrawal. The times are converted |
| `EveryTruthPropertyTest` excused any violation in a slice with an overflow | Gone |
| It demanded no proof through an event that changes nothing | It does, but for an untagged reader |

**Test.** `PlantedBugsTest` still catches every planted bug. **Cost.** `SeedsTest` has three times the seeds, and runs four at a time.

Excuses have since been narrowed to one message, and [three more exemptions](../checks-restored.md) were tightened.

Two more were tightened before 0.5.0:

| What was loose | Now |
|---|---|
| Any event that a look-up needs excused all doubt of that rule if it was lost, or only might have been | It does so only if the rule reported a `late` gap of its source at its time. A drop excuses just the matches that it leaves open. In 40 seeds with such faults, 18,004 violations are demanded where 17,928 were. The gain is small, since most of those runs have a lasting gap too |
| One wrong clock excused suspects for the date over the whole run, also in any rule with a window or a look-up | Only in rules that use `time` or `at`, and only from the trouble in which that clock went wrong |

The second at first began 1 s before the clock went wrong, and failed one right run of 120. An outage had held the frontier 1.8 s back, and the notice of a skew starts there.

**Left.**

- A late event that a look-up needs, or an unsure match, excuses doubt for the rest of the run. The oracle does not work out when such doubt times out.
- `UnsureWindows.mayDivideByZero` is right for a divisor with no guard, and wider than the engine for one with a guard. Only `IndirectDoubtTest` holds those.
- The gap of [N8807](N8807-the-oracle-allowed-no-gap-for-a-newcomer-after-a-jump.md) is allowed without asking whether the jump could have been outvoted.
- Seeds with very little memory have their changes of rules refused ([mixed seeds](../mixed-seeds.md)). By `RuleMemory`'s limits a fifth of all seeds take none, and another fifth at most four. A node that stated more memory than it has would need a switch in the product.
- Seed 61000300 once had a needless suspect for an event that was sent 49 s late, where the oracle's limit on its bound may be too small. In 62000289 posts that were stamped after a jump were refused as future, and the oracle looked for their gap at the stated time. Both pass now only because their histories have changed.
- The oracle still accepts a suspect in place of a violation from a rule that reads dates, once wall clocks have been wrong (V14).

## A lawful mass loss in the fault check

`faultcheck` failed a run in which its cramped source dropped over 1,000 events in a row, since it expected each drop to keep its keys. That happened with 1,107, 1,035 and 1,015 drops.

A model that had written neither the check nor the product traced the last: `local --seed 1 --seconds 60 --rate 500`, on two busy cores, with 424 alerts said to be lost.

- Nothing was accepted for 46 s. `LOST_IN_OUTAGE` keeps every node down for 15 s, waits 10 s more and then vouches. Until then the cluster must wait, and the processes were slow to start.
- Three storms of captures fell in that time, so the buffer never emptied. The loss was reported with its exact size, over 57 ms.
- A separate script counted the record. The 444 holds that were open then, and not captured, all had a suspect that named the gap. Every other failing hold had its verdict.

So the check was wrong. `PaymentMassLosses` now takes a report only if both ends of its stretch are at recorded drops. A hold that was live then may be a suspect, which must be listed, with its failure's message and time.
No more drops may lack a verdict than the size exceeds 1,000. `PaymentMassLossesTest` plants nine mistakes. The ninth came from another model's review: the pieces of one loss had been summed. The same record now passes, and the run was not repeated.

## On a starved machine

With a load average near 180 on 32 cores, `ConsoleTest` and one case of `RefusedPostsTest` failed with more doubt than they expect. Both posted without times to a cold node, and a slow answer is a lawful gap
for all keys. That cause is inferred. The first now posts with `on_arrival`. The second still depends on a prompt answer.

`faultcheck/run local --seed 1 --seconds 180 --partitions --rate 2000 --sources 8` was run four times on four cores, after the fixes that followed 8f41992a:

| Build | Cores | Outcome |
|---|---|---|
| 6593cdc6 | Busy | Failed. It found a leak in the fix of [W1](W1-bystanders-of-a-failover.md), and [N490](N490-time-comes-back-10-ms-behind.md) |
| With both fixed | Shared with about ten other clusters | Failed ten promises, with no false alert. The cluster ended 170 s behind, after a mass loss. The failures that were read follow from those two, and the rest were not traced |
| The same, a few fixes later | Shared for the first two minutes | Passed, though its first fault held events for 29 s |
| 8f41992a | Its own | Failed three promises. The cases that were read were suspects just after an edit, and a refusal with no reason |
