# A hand-written parser for rules

**Problem.** A rule's author should see every error at once, each with its likely fix. `check` and `rules test` run in an
edit loop, so the parser is always cold. And new words must not take names away from rules that already use them.

**Options.** An ANTLR 4.13 grammar ([`rule-parser/Rules.g4`](rule-parser/Rules.g4), the core language only), or recursive
descent. We wrote the second first and built the first afterwards to test the reasons that we had given ourselves.

| First use in a new JVM, median of 7, on a busy 32-core EPYC | ANTLR, parse only | Ours, parse and every check |
|---|---|---|
| 4 rules | 83 ms | 124 ms |
| 3,000 rules, 1.4 MB | 205 ms | 359 ms |

[`Cold.java`](rule-parser/Cold.java) times them.

**Our guess was wrong.** We expected ANTLR's start-up to rule it out. The columns do different work, so they do not show that ours is
slower, but they give no sign that ANTLR is. Speed is no reason for the choice.

**Why we kept ours** is the errors. For `on a -> s fail "x"` and `after 30 -> done`:

| ANTLR | Ours |
|---|---|
| extraneous input 'fail' expecting {'}', 'on', 'after'} | The same, and: a line is `on EVENT if TEST set NAME = VALUE fail "MESSAGE" -> STATE`, in this order |
| mismatched input '30' expecting DURATION | '30' is not a duration: write a whole number above 0 and one of ms, s, m, h, d, as in 30s |

A fix belongs at the place in the grammar that knows what was wanted, and in recursive descent it is one more argument. In ANTLR
it is an error alternative for each mistake. The 20 or so words that are not reserved would each need a predicate or a place in
a `name` rule, where for us they are plain names that the parser looks at. The price is about 1,000 lines that we own.

**Keeping errors from multiplying.** Every line starts with a reserved word, so recovery skips one line at most. A rule with a
syntax error still has its events and types checked, but not what the skipped text could have supplied, such as names
and levels. `CompileErrorsTest` demands exactly one error for each of some 50 single mistakes.

**Fuzzing.** A million token-level mutations of the examples (`-Dfuzz.rounds=1000000`) gave no crash. Those that compile also go
through linking, warnings and a print-and-parse round trip. The fuzzer is seeded and not guided by coverage.
