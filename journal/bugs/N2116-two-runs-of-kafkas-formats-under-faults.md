# N2116: two runs of Kafka's formats under faults failed, and were not traced

State: open

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/kafka/formats_under_faults.py`. This is its account. No fix has been merged.

The script draws faults from a seed, and wants exact totals, each planted timeout and nothing inconclusive. Of 22 seeds, 18 passed. One failure was N2111, and one the script's own.
These two were not traced, and did not repeat. Both ran on crowded cores.

- **Seed 21.** After every node was killed, 123 timeouts were suspects. A `clock` gap covered the 34 s of the outage, though no clock was touched. Three `CONFIRMED` votes
  lay within 11 ms, with half trips of 10 to 14 ms. **Suspected cause:** that of N1323.
- **Seed 18.** The checker crashed on a violation of a totals rule whose message was not the numbers that the rule prints. The message and the data were not kept, so a wrong
  verdict is not ruled out. The faults were two kills and a pause of nodes, a kill of a command, and a kill of the broker with a paused command. The cause is not known.
