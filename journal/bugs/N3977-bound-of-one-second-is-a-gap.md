# N3977: Every change of MariaDB is a `clock` gap

State: fixed

**Found by** a tester, which is a model, with `finds/connectors/bound_of_one_second_is_a_gap.py`. Its control passed.
**Plain use.** It failed in 2 of 2 each, with wall clocks 5 ms from cluster time.
With untouched clocks it was 1 of 3, from a skew of 1.3 ms. By the code it holds for MongoDB, Oracle and older MySQL too.

**Cause,** from reading the code. `Partition.send` gives whole seconds a bound of exactly 1 s, as `--time-error 1s` does. `RelayedEvents` adds the skew, and any bound over 1 s is a gap.

**Fix.** A batch says that its times are whole seconds. The node places each event in the middle of its second, with a bound of 0.5 s
and the stated error, which the old bound had left out. Nodes of 0.2.0 ignore that, and still get 1 s. Moving the time in the
command was simpler, but would have moved the promises that records make, and would have missed a `--time-column`.

`--time-error` is refused over 900 ms. Cutting the sum down to 1 s would have made a bound that is too narrow.

**Test.** `RelayedEventsTest` and `TimeErrorOptionTest`, which fail without the fix, and `PartitionTest`. Both cases of the script and
their controls pass. The case `option` now goes on with the largest value that the refusal names.

**Cost.** A command with a `--time-error` over 900 ms no longer starts. Evidence shows such a change half a second later.
