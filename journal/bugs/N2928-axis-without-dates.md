# N2928: the axis of a day's trends has no dates

State: fixed

**Found by** a tester, which is a model, at commit c0e276ff. It has no script.

Seen in a real browser, on three nodes with `examples/tallyfin.rules`.

**Steps.** Trends, "The last day".

**Expected.** Dates on the axis.

**Got.** The same time at both ends.

**Cause.** The axis printed only the time of day.

**Fix.** A chart that spans two dates gives the month and day, also in each bar's tip.

**Test.** `ConsoleTruthTest.theAxisOfADayHasDates`, in Chromium on real nodes. It failed before the fix.
