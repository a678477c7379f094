# N3981: A float passes for a key in wrapped JSON

State: fixed

**Found by** a tester, which is a model, with `finds/connectors/wrapped_float_passes_for_a_key.py`. Its control passed.
**A false violation from a mangled key.** It failed in 2 of 2. `1.2345678901234568E16` is an error in plain JSON.

**Cause,** from reading the code. `ExactJson` rewrites a number whose scale is 0 as digits. `kafka` rewrites records too, with `--id-column`, `--metadata` or `--debezium`.

**Fix.** Such a number keeps one decimal place, so it is read as in plain JSON. Decimals that a schema declares are not affected.

**Test.** `WrappedEventsTest.aFloatIsNoKeyEvenIfItsExponentMakesItWhole`, which fails without the fix. The script and its control pass.
