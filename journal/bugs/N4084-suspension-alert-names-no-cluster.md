# N4084: the Prometheus alert for a suspended rule did not say which cluster had it

State: fixed

**Found by** a model that compared the manual's pages with each other.

**Cause.** `SlicewatchRuleSuspended` grouped by `job` and `rule` alone. Two clusters under one job shared one alert, which had no `cluster` or `namespace` to route by.

**Fix.** It groups as the other alerts do.

**Test.** The last case of `prometheus-alerts-test.yml`, which fails on the old rule.
