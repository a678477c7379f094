# N2727: a violation that joins an Alertmanager group may page nobody

State: open

**Found by** a tester, which is a model, at commit c0e276ff. It has no script. This is its account. No fix has been merged.

Missing alert. Plain use, with a long `group_interval`. 1 of 1 runs, on two nodes. It has no script, since it takes 15 minutes.

With `group_by: [alertname]`, `group_interval: 14m` and `resolve_timeout: 40s`, cause one violation, wait for its page, and cause another. The second resolved after 645 s, and the pager only ever saw it as resolved.

- **Cause:** `Alertmanager.REMINDERS`. **Fix:** notifications.md should bound `group_interval` as it does `group_wait`, or the time should be a setting.
