# N4125: four fault scenarios failed on starved cores

State: partly fixed

**Found by** a tester, which is a model, with a checker that is not in this repository, and seed 41207. Four cores were shared with other clusters and with CI, at a load
of about 50 to 250 on 32. None was run on idle cores.

| Scenario | Commit | What the checker reported |
|---|---|---|
| `born-in-outage` | 44a9cc1f | Sources that started in an outage, and some that were watched, were silent or late. 158 false violations followed. The checker's list had 94 of them standing, but a follower got further withdrawals 1 to 3 s after that list, for every violation of that rule that had a `reason`, as the three examined had. Also 21 violations never delivered, of which those printed were from the load's last 3 s |
| The same, run again to repeat that | 44a9cc1f | No false or missing violation. 43 needless `late` verdicts. Some alerts were 100 s late |
| `new-silence` | 44a9cc1f | Five closes were `PENDING` under backpressure. 505 violations were never delivered, probably since three of those sources had no agent, and stayed open gaps. 16 withdrawals, one of a false violation. 14 needless suspects, 4 violations only in the backtest, and 35 events missing from a slice's story |
| `power-cut-and-one-disk` | 83d57ff5 | Needless `clock` gaps, like N1323 |
| `new-zones` | 44a9cc1f | Two suspects of a backtest, 6.8 s after its start, for a rule that remembers 4 s |

All but `new-zones` had not caught up 90 s after the last fault, like H10. Both `new-` scenarios also complained of `unsure` gaps, a cause that they do not allow.

**Cause.** Not established. The runs' records were not kept, so a second look had only their summary lines and the checker's code. That shows:

- The checker waits for the cluster to catch up, and lists the verdicts even if it has not. "Never delivered" means absent from that one list, and a false violation
  "stands" if that list has no withdrawal of it. Both runs with such counts had failed one such wait, though it is unknown whether it was the last.
  So the counts cannot tell a late verdict from a lost one.
- In `born-in-outage` the checker on purpose does not excuse sources that the cluster has yet to hear of. [The limits](../../docs/limits.md) allow their violations, if withdrawn.
- `unsure` is a [documented cause](../../docs/inconclusive.md) that no scenario's list of allowed causes names. That complaint, 600 times in `new-zones`, does not
  show that a gap was needless.

`born-in-outage` ran once more, at 0af2ae5d, with the same seed, at a load of about 20 to 70. It failed. It was 45 s behind 90 s after the faults, but caught up before the list.
Of 22,108 true violations the checker found none undelivered, though some were left in doubt, and no false one of a new source stood. **One false violation stood**, of `untimed_orders`:
an order that was settled after 1.5 s, by a post without a time, before any fault. A later run that kept its records had two of that very shape, which were [N5000](N5000-events-behind-a-slow-answer.md). That this one was too is a guess.

## With a checker that waits

The checker now lists the verdicts only once every rule has caught up. With seed 41207, on one or two cores at 0.3.0, and on four crowded ones with [the log as the queue](../log-as-queue.md), both scenarios had **no undelivered violation, and no false one that stood.**
So the earlier alerts were very likely late and not lost. That cannot be proved for those runs, whose records are gone.

`overload-kill`, seed 730916, had overflowed an emitter whose events the disks had room for. That was a needless loss, in reported gaps, and the log as the queue is its cure. With it the scenario passed, in one run on four crowded cores: 8.4 million events, and 2,059 drops, in a scenario with a source that is built to overflow.

## The needless doubt, traced

Each scenario ran twice more with seed 41207, and its records were read. The first pair shared four cores, and was 100 s behind. The second ran alone on them. No run had a false violation that stood, or an undelivered one.

| What the checker reported | Cause | Whose fault |
|---|---|---|
| `born-in-outage`: `clock` gaps, which withdrew 28 true violations | A process that was born and died in the outage had no reading of the cluster's clock. Its adopter allowed for the fastest slew over the whole wait: [a tenth of it](V16-suspension-without-agent.md#while-nothing-watches), or up to 5 s. The gaps' widths fell by a tenth of the time between them | The product's: see the fix |
| The same, in the starved run: `silent` and `late` gaps | Newborns waited over 10 s for any answer, and spools were adopted a minute late. An adopter that itself lives for seconds may announce a spool and exit | Starvation. Not in the run that was alone |
| `new-silence`: 10 withdrawals "without a late post" | All came from five late events of the source that acts once accepted, which had been paused for over the source wait. [Late events are a gap](../pods-that-die.md#sources-that-act-once-an-event-is-accepted) for such a source too | The checker's. It allows those late events, but looks for the cause of a withdrawal only among posts |
| Two `race:` suspects | An event missed its deadline by 174 ms, and the checker takes bounds to be 150 ms. That the starved agent's bounds were wider was not read from the log | Likely the checker's |
| Suspects of `B only after A` that no gap touches | An A that comes within the timer's length after a gap starts that timer anew, and yet its failure is a suspect | The product's, and open: [V25](V25-required-violations-were-suspects.md) |
| About 45 `unsure` suspects a run | Most came while a silent source's gap was open, when an unsure match may be any binding's. The checker ends that gap where it later proves empty, and the engine does not take such doubt back. Five came up to 3 s later than the checker's bound on lasting doubt, and were not traced | The product's, and open: like [N4085](N4085-look-up-just-before-a-gap.md) |

**Fix.** Only time in which neither process watched the clock now counts for a tenth. The dead process leaves what it saw even without a reading, an adopter with no sources watches too, and one that is young lets an older one try first, for 3 s.

With a first form of that, which counted the adopter's own slew twice, `born-in-outage` had no withdrawal, but still nine `clock` gaps with bounds of 1 to 2 s. With the final form it passed, in one run. `new-silence` was not run again, and still fails for the suspects above.

**Left.** The two kinds of needless suspect above. And a JVM without native access measures the clock's rate by spinning, which on crowded cores sees slews that are not there.

**Test.** `BacklogTest`, for the overflow. `ErrorBoundTest.aProcessThatIsBornAndDiesInAnOutageLeavesNoGap`, whose five cases failed before. Only the scenario has two adopters. `DelayedGapsTest.soIsOneThatStartsJustAfterIt` is expected to fail.

## At the release

V25's case is fixed, and so is [N6951](N6951-late-event-cancels-later-failures.md). `new-silence` still fails at a63be05f, for needless suspects alone: see [the last check](../promises-checked-for-0.4.0.md#the-last-check).
