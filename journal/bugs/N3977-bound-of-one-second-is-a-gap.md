# N3977: Every change of MariaDB is a `clock` gap

State: open

**Found by** a tester, which is a model, with `finds/connectors/bound_of_one_second_is_a_gap.py`. Its control passed.
**Plain use.** It failed in 2 of 2 each, with wall clocks 5 ms from cluster time.
With untouched clocks it was 1 of 3, from a skew of 1.3 ms. By the code it holds for MongoDB, Oracle and older MySQL too.

**Cause,** from reading the code. `Partition.send` gives whole seconds a bound of exactly 1 s, as `--time-error 1s` does. `RelayedEvents` adds the skew, and any bound over 1 s is a gap.

**Proposed fix, not tried.** Date such a change at the middle of its second. For the option, leave room for the skew.

**Test.** The script, which `finds/open.txt` lists.
