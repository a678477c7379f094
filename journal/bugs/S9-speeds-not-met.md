# S9: speeds that were aimed for, and are not met

State: open

**Found by** the project's own benchmarks, which models ran.

[Performance](../../docs/performance.md#targets) lists each aim, with what was measured.

**Test.** None, since no test asserts a speed. `bench` shows each.
