# S9: speeds that were aimed for, and are not met

State: open

**Found by** the project's own benchmarks, which models ran.

[Performance](../../docs/performance.md#targets) lists each aim, with what was measured. The worst is the tail on [500 machines](../where-the-time-goes-on-machines.md).
Six [no longer collapse](../six-machines-carry-it.md) with 40,000 sources, if their tunnels have cores apart.

**Test.** None, since no test asserts a speed. `bench` shows each.
