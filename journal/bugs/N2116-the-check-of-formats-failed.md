# N2116: the check of Kafka's formats failed three times with no cause found

State: fixed

**Found by** a tester, which is a model, with `finds/kafka/formats_under_faults.py`, which rebuilds the scenario "Formats" of [the fault check](../fault-check.md). Of 22 seeds, 18 passed. No logs are left of any failed run.

| Run | What happened | Cause |
|---|---|---|
| The first, after the last release's landing | It is known only to have failed | Not known. Its script was not kept |
| Seed 4 | The topic of verdicts fell short | `kafka-alerts` exited during an outage: [N2111](N2111-kafka-alerts.md) |
| Seed 11 | Verdicts were missing | The test: it killed every node under a source wait of 5 minutes |
| Seed 21 | After every node was killed, 123 timeouts were suspects, behind a `clock` gap | By its log line, [N1323](N1323-guess-without-a-loss-of-power.md), which stays open. No verdict was false |
| Seed 18 | The checker crashed on a violation whose message was not the numbers that its rule prints | Most likely a true violation with the message `? ?`, as follows |

## Tracing seed 18

The checker now prints each unexpected verdict whole, and keeps them all. The failed run had also killed the broker while a command was paused, which the script's default faults never do. So five earlier reruns of "seed 18" had not repeated it.

These runs were on four cores of a crowded machine. c0e276ff is the release that the failure was seen on.

| Faults, all with seed 18 | c0e276ff | 18d8358e |
|---|---|---|
| The default | | 1 run, right |
| Kills and pauses of the broker, nodes and commands | 5 runs, right | 3 runs. No verdict was wrong, and in one a command exited: [N5156](N5156-kafka-exits-at-a-start-without-brokers.md) |
| The producer stalls for longer than its stated delay | 1 run: suspects, and no unexpected violation | The same |
| All of those, with a source wait of 5 s | 1 run: 10 violations with the message `? ?` | 1 run: 7 |

The first guess was that a late tick had made its successor a false violation, whose message would be "5 for 4". The third row refutes that for late ticks: each successor was a suspect.

**Cause.** The rule reports its totals with `on audit fail`, which has no condition. An audit that is judged while a partition is silent breaks the rule whatever the gap holds, so it is rightly a violation, and the totals that depend on the gap are shown as `?`.
The checker took each word for a number. A broker's kill and a paused command, with three clusters on four cores, can add up to the default source wait.
In those two runs every violation of the totals rules was an audit's, and none said that a tick was out of sequence.

The original message is lost, so this is an explanation that fits and repeats, and not a proof.

**Fix.** None in the product. The checker reports such a message, and still fails on any gap.

**Test.** `finds/kafka/formats_under_faults.py 18`. N1323 has seeds of the simulator.
