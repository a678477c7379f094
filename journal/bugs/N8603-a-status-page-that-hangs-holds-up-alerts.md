# N8603: a status page that hung held up Alertmanager's violations

State: fixed

**Found by** a model that read the fix of [N7604](N7604-alertmanager-misses-endings.md).

**How it showed.** Behind a proxy that never answers `/api/v2/status`, a violation that followed a resolution was up to 10 s late.

**Cause.** The courier waited for that page on its own thread.

**Fix.** It asks in the background, and goes by the last answer, or by Alertmanager's defaults. The longer pause after a failure is deleted, since it only spaced the waits.

**Test.** `AlertmanagerTest.aStatusPageThatHangsHoldsUpNoAlert`.

**Cost.** A courier's first resolved alert may end 10 s later.
