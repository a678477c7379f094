# N2921: `inspect` and the console call a suspended rule judged

State: fixed

**Found by** a tester, which is a model, at commit c0e276ff. It has no script.

Seen in a real browser, on three nodes with `examples/tallyfin.rules` and these rules of a team:

```
rule big per hold { state start { on hold if amount > 5000 fail "too large" } }
rule watch per hold { state start { on hold -> open } state open { on capture or release -> done  after 1h fail "late" -> done } }
```

**Steps.** Post a hold, suspend `watch`, and look the hold up.

**Expected.** The rule is suspended, and the key's state is not known.

**Got.** "Judged up to" the present, and "It has ended, or had not begun". `inspect` says the same.

**Cause.** A suspension ends the rule's version and drops its instances, but its cut goes on. The look-up asked only shards.

**Fix.** The answer has `suspended`, from the map, is in doubt, and has no `as_of`. `inspect` and the console say so.

**Test.** `ConsoleTruthTest.aKeyOfASuspendedRuleIsNotCalledJudgedOrEnded`, in Chromium on real nodes. It failed before the fix.
