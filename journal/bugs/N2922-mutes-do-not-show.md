# N2922: the console shows no mute

State: open

**Found by** a tester, which is a model, at commit c0e276ff. It has no script. This is its account. No fix has been merged.

Seen in a real browser, on three nodes with `examples/tallyfin.rules` and these rules of a team:

```
rule big per hold { state start { on hold if amount > 5000 fail "too large" } }
rule watch per hold { state start { on hold -> open } state open { on capture or release -> done  after 1h fail "late" -> done } }
```

**Steps.** Mute `big`. Open Rules, its page, and an alert from the mute.

**Expected.** That it is muted, and until when.

**Got.** No sign, so a reader believes that it pages.

**Suspected cause.** `rules.js` never reads the mute.
