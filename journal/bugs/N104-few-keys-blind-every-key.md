# N104: one restart put every key in doubt with fewer than 16,384 keys

State: fixed

**Found by** a model that tested the fix of V21 on real nodes.

**How it showed.** A client posted 550 new keys a second without times, and one node restarted. The violation of a key that was never posted was only a suspect.

**Cause.** Each gap of the wait had all of the wait's keys, and a rule added up their sizes.

**Fix.** The gaps of one wait share one filter, which is never forgotten. See [V21](V21-delayed-gap-blinds-every-key.md).

**Test.** `GapScenariosTest.delayedGapsWithVeryManyKeysLeaveNearlyAllOtherKeysExact`.
