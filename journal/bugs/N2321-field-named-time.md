# N2321: a field named `@time` becomes the event's time

State: open

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/emitters/field_names_steer_the_event.py`. This is its account. No fix has been merged.

`field_names_steer_the_event.py`. **False alert, with no gap. Plain use, with an unlucky record.** Runs: 3 of 3. N19 suspected such names.

**Cause, read.** The clients copy every field, and `RelayedEvents.EMITTER_LAYOUT` obeys `@time`, `@source`, `@after` and `@lost`. In Node, a field `@event` replaces the type.
**Fix.** Leave out fields whose names start with `@`.
