# N8653: under pauses, an alert's link once gave an empty page of verdicts

State: open

**Found by** a model that ran `NotificationsTest` under `shake --hogs 2 --pause 1,3`, with seed 654998, at 9a7b8eba. The class had passed so at 35c6abf4.

**How it showed.** In `alertmanagerNotifiesThoughItWasDownAndThenRestarts`, Alertmanager had notified of the violation. `GET /v1/verdicts` from the cursor in its link then had an empty body, where it should have that violation.

**Cause.** Not traced, and the nodes' logs were not kept. It may be the product's, as a page that is empty while the verdict log fails over, or the test's, which reads one page and does not follow it.
Without `wait_ms`, the route reads the log once, and answers even if that page is empty. That was only read.

**Test.** That case, which is unchanged. It was not run again.
