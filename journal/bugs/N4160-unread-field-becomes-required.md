# N4160: a second case makes an unread field required

State: fixed

**Found by** a tester, which is a model, with `finds/variants/unread_field_becomes_required.py`.

**How it showed.** A record's second case declares a field that is optional or of another type in the first, or returns after both were removed. Posts got 400, and another team lost its violation.

[N4104](N4104-new-case-refuses-anothers-records.md) has the cause, the fix and its test.
