# N2922: the console shows no mute

State: fixed

**Found by** a tester, which is a model, at commit c0e276ff. It has no script.

Seen in a real browser, on three nodes with `examples/tallyfin.rules` and these rules of a team:

```
rule big per hold { state start { on hold if amount > 5000 fail "too large" } }
rule watch per hold { state start { on hold -> open } state open { on capture or release -> done  after 1h fail "late" -> done } }
```

**Steps.** Mute `big`. Open Rules, its page, and an alert from the mute.

**Expected.** That it is muted, and until when.

**Got.** No sign, so a reader believes that it pages.

**Cause.** The console never read the mutes.

**Fix.** Rules, a rule's page and an alert's page read them from the new `GET /v1/rules/mutes`. A mute goes by the verdict's time, so the alert's page asks for those that held then.
The first version used `/v1/rules/list`, which shows a team's token only its own rules, and surveys the whole cluster.
Putting them in `status` would have added up to 1 MB to an answer that every page polls.

**Test.** `ConsoleTruthTest.aMuteShowsOnItsRuleWhileItLastsAndOnItsAlertsAfterwardsToo`, in Chromium on real nodes. It failed before the fix.

**Cost.** Those pages make a second request every 2 s.

**Left.** A mute that ended over a day ago may be forgotten, and its alerts then lose the note.
