# N8603: a status page that hung held up Alertmanager's violations

State: fixed

**Found by** a model that read the fix of [N7604](N7604-alertmanager-misses-endings.md).

**How it showed.** Behind a proxy that never answers `/api/v2/status`, a violation that followed a resolution was up to 10 s late.

**Cause.** The courier waited for that page on its own thread.

**Fix.** It asks in the background, and ends no resolved alert until the question is over. The longer pause after a failure is deleted, since it only spaced the waits.

**What failed.** The first fix went by Alertmanager's defaults meanwhile. A model showed that with a `group_interval` of 8 minutes, a courier's first resolution then ended a 6-minute-old alert before it had paged.

**Test.** `AlertmanagerTest.aStatusPageThatHangsHoldsUpNoAlert` and `butNoResolvedAlertEndsWhileThatPageIsAwaited`.

**Cost.** A resolved alert may end 10 s later.
