# N2411: a field that is spelt like a reserved member is misread

State: open

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/http/field_named_like_a_reserved_member.py`. This is its account. No fix has been merged.

False alerts and a missing one. Plain use. `field_named_like_a_reserved_member.py source`, `after`, `lost`, each 3 of 3.

JSON uses the member both as the declared field and for its reserved meaning, and the same rows as CSV are judged rightly. A paying
account in `source` moves unsorted rows, and a date in `after` moves its event with no note: both gave false violations. With
`lost: bool`, `on scan if lost fail` never fires and `check` exits with 0. A post of that event is taken as a drop too, and posts have no option to decline.
`time`, `event` and `trace` did no harm.

**Cause** (read). `EventDecoder.memberThatMeans` does not ask whether the member is a field. **Fix:** a compile error, or stop until an option decides.
