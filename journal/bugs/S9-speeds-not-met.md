# S9: speeds that were aimed for, and are not met

State: open

**Found by** the project's own benchmarks, which models ran.

| Aim | Measured |
|---|---|
| 2M events/s from 40,000 sources, with p99 within 1 s, also after a loss | [Carried on one machine of two](../tallyfin-whole.md), at 1.1 to 1.3 s. After a loss, 7 to 8 s |
| 1,000 machines under load | Not run beyond 256 |
| 2 s for alerts past stragglers, at full load | 2.2 s to 8.4 s |
| 5 µs for an `emit` from Python and Node | 7 to 13 µs, before L19's fix added two system calls to Python's |

[Performance](../../docs/performance.md) has the methods.

**Test.** None, since no test asserts a speed. `bench` shows each.
