# N2407: a new or changed rule gets no `past` gap for a sender's first batch

State: open

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/http/held_batch_misses_a_new_rule.py`. This is its account. No fix has been merged.

A false alert that stands. Plain use, but only while no event of the rule's types has been accepted.
`held_batch_misses_a_new_rule.py held` (3 of 3) and `late` (2 of 2).

A sender announces its delay. A hold happens, the rule is edited, and the capture happens. Both get a 200. The new text never sees
the hold, has no past, and reports the capture. If the hold is late instead, the 422 says that it is "now a gap", but no rule has one.

**Cause** (read). `ChangeMarks.report` allows for open sources that are behind, and not for types that `SenderDelays` holds back.
A late event from before a rule's start is not routed to it.
**Fix.** Count every type whose frontier is behind the change as having a past. Give a rule without a past its late events as gaps.
