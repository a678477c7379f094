# N3972: A step of the wall clocks blames relayed records

State: open

**Found by** a tester, which is a model, with `finds/connectors/wall_step_blames_otlp_records.py`. Its control passed.
**One step of 0.8 s, of the nodes' and the sender's clocks together.**
2 of 2 each, with 4 to 19 false violations and no withdrawal. The sender is never off the nodes' wall clocks.

**Cause,** from reading the code. `RelayedEvents` widens bounds by the skew when the batch is read, not when its records were stamped. The measurement lags
a step, and a record that waits in a batch or a backlog outlives a mended skew. `kafka` has the same code, and was not run.

**Proposed fix, not tried.** Take the largest skew since the batch's oldest record, as `Skews.mostAtNs` does, and heed the node's own wall clock at once.

**Test.** The script, which `finds/open.txt` lists.
