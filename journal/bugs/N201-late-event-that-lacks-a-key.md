# N201: a late event that lacked a key, and only failed, got no verdict with its key

State: fixed

**Found by** a model that fuzzed real processes. baf7057 has it too.

**How it showed.** Under `per acct, item`, a late `use(item)` had failed in an instance that had since ended. Only the gap was reported.

**Cause.** Such an event gets a case of its own only if it can change an instance, or if its keys are in the rule's chain of scopes. Without one, nothing asked whether it may have mattered.

**Fix.** That is now asked for it too, and it is reported under the keys that it has.

**Test.** `LateFailuresTest.alsoIfItOnlyFailsAndAnotherLacksADifferentKey`, which fails without the fix.

**Cost.** None.
