# N2116: the check of Kafka's formats failed three times with no cause found

State: open

**Found by** a tester, which is a model, with `finds/kafka/formats_under_faults.py`, which rebuilds the scenario "Formats" of [the fault check](../fault-check.md). Of 22 seeds, 18 passed. No logs are left of any failed run.

| Run | What happened | Cause |
|---|---|---|
| The first, after the last release's landing | It is known only to have failed | Not known. Its script was not kept |
| Seed 4 | The topic of verdicts fell short | `kafka-alerts` exited during an outage: [N2111](N2111-kafka-alerts.md) |
| Seed 11 | Verdicts were missing | The test: it killed every node under a source wait of 5 minutes |
| Seed 21 | After every node was killed, 123 timeouts were suspects, behind a `clock` gap | By its log line, [N1323](N1323-guess-without-a-loss-of-power.md). The time counts as guessed unless it is known to 2 ms, and on crowded cores the votes' half trips took 10 to 14 ms. No verdict was false |
| Seed 18 | The checker crashed on a violation whose message was not the numbers that its rule prints | Not known, so a wrong verdict is not ruled out |

Five later runs gave no false verdict, and did not repeat that crash. Seeds 21 (twice), 23 and 18 passed. The other run of seed 18, on crowded
cores, had 83 suspects behind one `clock` gap after every node was killed, as in N1323.

**Test.** `finds/kafka/formats_under_faults.py 18` and `21`, which fail only now and then. N1323 has seeds of the simulator that always do.
