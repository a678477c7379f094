# N4106: `inspect` calls the time of a suspension judged, once the rule is resumed

State: fixed

**Found by** a tester, which is a model, with `finds/edits/resumed_rule_calls_its_gap_judged.py`.

**How it showed.** A hold is open, and its rule is suspended and resumed. A bridge's last promise lies in between. `GET /v1/instances` then gives no instance and no doubt, as of a time in the suspension. It is a variant of N2921.

**Cause.** `InstanceRoutes` asks only whether the rule is suspended now. The new version's `past` gap shows only once checking has reached its start.

**Fix.** The key is in doubt if the last version that had begun by `as_of` had also stopped. No gap is listed, since none has reached that time.

**Test.** `SuspensionCommandsTest.aKeyIsInDoubtWhileAResumedRuleIsStillInsideItsSuspension`, which was not run without the fix. The script and its control pass.

The first fix left out rules with no key (N4163), as a second tester, also a model, showed with `resumed_rule_without_keys.py`. That and its control now pass.
