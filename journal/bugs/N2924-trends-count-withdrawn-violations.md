# N2924: trends count withdrawn violations

State: open

**Found by** a tester, which is a model, at commit c0e276ff. It has no script. This is its account. No fix has been merged.

Seen in a real browser, on three nodes with `examples/tallyfin.rules`.

**Steps.** Have a late event withdraw a rule's only violation, and open its trends.

**Expected.** None, or one that is marked as withdrawn.

**Got.** "Violations 1 in all".

**Suspected cause.** Not traced.
