# N5002: a delay that a sender had stated was called a trouble

State: fixed

**Found by** a tester, which is a model, who ran `otlp --max-delay 10s` as the manual says.

**How it showed.** `status` of a healthy cluster said "checking is 10 s behind, and is not gaining", and a `troubles` destination was told so.

**Cause.** The lag was measured from the present, though rules wait for the delay on purpose. Reading found the same in three more places: `can-stop` takes the same waits, a busy rule was said to be behind for its own work, and the Prometheus alert `SlicewatchRuleStalled` paged for any delay over a minute.

**Fix.** Each lane's status has the delays of its posted types and relayed logs. `StatedDelays` gives each rule the longest of its types', and only lag beyond that is a trouble. The alert subtracts a new gauge, `slicewatch_rule_stated_delay_seconds`. `lag_ms` and the lag's own gauge keep their meaning.

**Test.** `OwnTimesOverHttpTest.aStatedDelayIsNoTrouble`, `ReportedLagsTest`, `AnnouncedDelaysTest`, and a case for `promtool`.
