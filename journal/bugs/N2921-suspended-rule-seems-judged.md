# N2921: `inspect` and the console call a suspended rule judged

State: open

**Found by** a tester, which is a model, at commit c0e276ff. It has no script. This is its account. No fix has been merged.

Seen in a real browser, on three nodes with `examples/tallyfin.rules` and these rules of a team:

```
rule big per hold { state start { on hold if amount > 5000 fail "too large" } }
rule watch per hold { state start { on hold -> open } state open { on capture or release -> done  after 1h fail "late" -> done } }
```

**Steps.** Post a hold, suspend `watch`, and look the hold up.

**Expected.** The rule is suspended, and the key's state is not known.

**Got.** "Judged up to" the present, and "It has ended, or had not begun". `inspect` says the same.

**Suspected cause.** Not traced.
