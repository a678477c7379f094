# N1322: the oracle demanded violations of an instance that a window's sum had frozen

State: fixed

**Found by** seeds 5181000094 and 5181000182 of the simulator, at `4f778539`.

**The oracle was wrong.** In the first, an event lies 37 µs outside a window by the true times, and inside it by the stamps. With it the sum overflows, which stops the instance.
One check then forbids any later verdict, and another demanded one. In the second, the failure races with the step that overflows, where [the semantics](../../docs/reference/exact/rules.md#semantics-where-races-are-not-exact) allow a suspect.

**Fix.** For a version of a rule that has windows, the oracle demands no violation that may lie at or after an overflow. It takes that overflow from the reference interpreter, and not from the cluster's verdicts. Every other check still applies.

**Test.** The two seeds.
