# N7704: a backtest called an accepted event dropped

State: fixed

**Found by** a tester, which is a model, on real processes.

**How it showed.** Two fields were declared for a backtest, and an event had one of them. A rule that read only that one took the event for a drop, and found no violation.

**Cause.** A line that did not fit the whole declaration was logged with only the fields that running rules read.

**Fix.** Such a line is logged with an attempt at each declared field, which keeps a value if it fits. Old texts of rules had that already. If that makes too many fields, it is logged as before.

**Test.** `FieldsAsSentTest.aFieldThatNoRuleReadsIsKeptIfItFits`, which failed before.

**Cost.** Those lines take about as much log as whole ones. Events that were kept earlier still lack the field.
