# V37: an edit blamed a child, left hosts unwatched, or never reached a busy key

State: partly fixed

**Found by** models that tested rule changes on real nodes, and that followed up suspicions from reading.

**How it showed.** After an edit, an exempt card of a frozen account got violations that neither text gives. Raising a heartbeat's period left every
running host unwatched until its next `started`. And a key in a cycle of two states, or with a total that has no timer, kept the old limit for ever.

**Cause.** One test decided when an old instance is forgotten: it would enter its present state again. That asked neither whether the new text
takes the key up, nor whether the old one gets it back as a copy of its parent, and it missed every other way to stay alive.

**Fix.** `Handover` decides, for the compiled rule and for the reference interpreter. An instance is forgotten only if the newest text starts one on
the same event, and never in a state that a child can be in. It is now also forgotten at a line that starts a cycle afresh, and where a total with
no timer is reset, since nothing is lost there. A further edit decides anew.

A hidden state for forgotten children was considered. It changes the widths of rows while their rule runs.

**Tests.** `RuleEditsTest`, from `aRunningHostIsStillWatched...` to `aTotalWithNoTimer...`.

**Cost.** A host under `beat every ... from started`, and a busy child, stay under the old text, with its limit, until they end.

**Left.** Nothing is carried over, so a total that is never reset keeps the old text. And a sliding window forgets the events before the edit: a burst
that straddles the edit can break both texts and get only the rule's `past` verdict. Both need state to pass from one text to another.
