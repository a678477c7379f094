# V40: a source that returned kept its gap, and `--types` never narrowed one

State: fixed

**Found by** models on real processes: testers of the core and of the connectors.

**How it showed.** A stalled source came back with nothing lost, after an unrelated event had been declared. Its gap closed as unknown, and a running total stayed in doubt. A Kafka partition that had once run without `--types`
held up every rule for good.

**Cause.** New types made a new source, and closed the old one. Types were only ever added.

**Fix.** Since L6 no record depends on a posted source's types, so they change in place. When a source lists other types than before, they replace those that it had.

**Tests.** `OwnTimesTest`.

**Cost.** None known.
