# W21: under a gap, certain violations of "never both" were only suspects

State: partly fixed

**Found by** a model, with the README's own rule, and by [brute force](../every-history.md).

**How it showed.** 200 holds were each captured and then released. In between, another source lost 5,000 releases. Whatever those were, each hold had broken the rule, but all 200 were suspects.
Under `a followed by b within 30s`, a timeout was a suspect if one gap of both types had ended before its instance opened and another of `a` came later.

**Cause.** A step was a violation only if every world failed *at that step*, with the same message. A hidden release fails earlier and ends the instance, so in its world the accepted release
does nothing. Three special cases each knew of one kind of earlier failure: `FailureAdvancingTypes`, `EarlierStarts`, and a count for dropped events.

**Fix.** In a rule without variables, each `World` counts its failures that have had no violation, up to 2. A step is a violation if every world fails there or has such a failure.
That replaces `EarlierStarts` and the count for drops. What keeps the count from being too high:

| Danger | Answer |
|---|---|
| A replay does not know what was reported before | It counts only from the row's opening. A row that fails in doubt and lives on gets a stored case |
| A suspect may become a violation when a gap proves empty | Every step that may be reported takes one from each count |
| An event that changes nothing may be judged by another shard | Its failures are not counted, and it uses no count |
| An earlier release kept no case for a failure without an arrow, and under an overflow no mark | A replay uses no count if an overflow since the opening could have held such an event. This was found by reading, and has no test. It lowered no floor |
| An earlier text of the rule may have reported the failure | No count is used if the doubt reaches into that text's time |
| Withdrawal reasons from the evidence, which does not show the true failure | Such a violation has a `reason`, and any late event that can change an instance withdraws it |

**What each step gained.** The share of certain failures that were violations, in the slices without variables among 1,500 seeds of each kind, with closed gaps or an open one: 5,776 certain failures.

| | All | Example rules, closed | The same, open | Forms, closed | Forms, open | Random machines, closed | The same, open |
|---|---|---|---|---|---|---|---|
| Before | 82.9% | 82.4 | 59.1 | 96.5 | 96.2 | 68.1 | 65.6 |
| The count | 90.5% | 93.7 | 82.7 | 96.7 | 96.3 | 84.5 | 80.7 |
| A row that has only opened has forgotten nothing, though its state is on a loop | 90.6% | 93.7 | 82.7 | 97.2 | 96.3 | 84.6 | 80.7 |
| After forgotten steps, a state was entered since the doubt began | 91.1% | 96.0 | 91.6 | 97.2 | 96.3 | 84.6 | 80.9 |
| And not after now, and it can be reached from the row's opening in the time since | 92.4% | 97.1 | 96.2 | 98.5 | 99.3 | 85.2 | 81.8 |

**Tried and not kept**, both on the fourth row:

| Option | All | Why not |
|---|---|---|
| Delete the proof in `FailureAdvancingTypes` | 88.9% | It needs no history, so it holds for busy rows and in races. Forms under an open gap fell to 90.4%, below where they began |
| A suspect takes nothing from the counts | 91.5% | A violation that is held back and later released, or one that `FailureAdvancingTypes` allows, could then use a failure twice |

Following a binding with a case from its first ignored event was weighed on paper. A case takes microseconds for each event, and on a large fleet some gap is always open.

**Wrong guesses.**

- The count alone was to be enough for the one-line form of "never both". That form has a loop, so its row may have forgotten rounds, and `Anything` rounds the time up by as much as 17 ms,
  which let a hidden hold outlast the row's deadline.
- An event that only fails used a count without lowering it. Brute force found that false violation at seed 121.
- Worlds that were carried from the row's opening rested on the gaps until the opening, which could be none. Brute force found that at seed 154.

**Tests.** `OwedFailuresTest`, and the floors in `EveryHistoryTest`.

**Cost.** Nothing for events that do not fail. A replay has up to three hidden worlds for a state, where it had one. A row that fails in doubt and lives on keeps a case of about 400 bytes.

**Left.** The remaining 7.6% are needless suspects, nearly all from steps that a row has forgotten. They are in [V25](V25-required-violations-were-suspects.md), and need rows that remember more.
