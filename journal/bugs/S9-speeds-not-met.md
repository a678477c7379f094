# S9: speeds that were aimed for, and are not met

State: open

**Found by** the project's own benchmarks, which models ran.

[Performance](../../docs/performance.md#targets) lists each aim, with what was measured. The worst are the collapses on [six machines](../six-machines.md) with 40,000 sources,
and the tail on [500](../where-the-time-goes-on-machines.md).

**Test.** None, since no test asserts a speed. `bench` shows each.
