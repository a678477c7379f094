# N2727: a violation that joins an Alertmanager group may page nobody

State: fixed

**Found by** a tester, which is a model, with a real Alertmanager. It has no script, since it takes 15 minutes.

**How it showed.** With `group_by: [alertname]`, `group_interval: 14m` and `resolve_timeout: 40s`, a second violation resolved after 645 s, and the pager only ever saw it as resolved.

**Cause.** An alert was sent for ten minutes, whatever Alertmanager's routes.

**Fix.** Before an alert would end, `AlertLifetime` reads `/api/v2/status`. Alerts then fire for a minute more than the longest `group_wait` or `group_interval` of any route.

| Not used | Why |
|---|---|
| A bound in the manual, or a setting | Whoever edits Alertmanager's routes reads neither |
| A distant `endsAt` | A restart of Alertmanager would lose the alert |
| Only the route that matches | That would copy Alertmanager's matching |

**Test.** `AlertmanagerTest.anAlertFiresUntilItsGroupMustHaveBeenNotified`. Its status page is a mock. The case was not run again with a real Alertmanager.

**Cost.** A slow route makes all alerts fire for longer, even if they never take it, and holds the destination's cursor back as long. A rule with over 60 grouped alerts firing gets its next ones further apart, so that they stay few.

**Limit.** Behind a proxy that hides the status page, nothing tells the routes. The node then logs a warning, and keeps to ten minutes.
