# N1021: on a slow link, an emitter stated an error of 4 ms while its events had bounds of hundreds

State: fixed

**Found by** the fault check with 1,600 sources and `SLOW_LINK`, which queues what goes to one node for up to 400 ms. Two true failures were suspects of a race with a deadline that was 0.6 s away, and the check called that needless.
With [tentative frames](../tentative-frames.md) switched off there were 34. No verdict was false.

**Cause.** While every question for the time is slow to arrive, nothing proves that the host's clock has not stopped, so late bounds are as wide as the delay. That is right, and documented. But `stats().clockErrorNs()`, by which a client
judges whether two events may race, assumed that the clock had run on. No client sees an event's own bound, so this was read from the code and shown in a test, and not in that run.

**Fix.** It now covers the late bound of the last events that were confirmed. The same check then passed once with tentative frames and once without.

**Test.** `ErrorBoundTest.theStatedErrorCoversTheBoundsThatASlowLinkGives`.
