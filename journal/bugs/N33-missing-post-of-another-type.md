# N33: the gap of a missing post had only the types of the post that came

State: fixed

**Found by** a model that was asked to break the fix of N11. Release baf7057 has the false violation too.

**How it showed.** A source's post 0, a payment, was lost. Its post 1, a login, got 409 and left a gap for logins. The order got a false violation.
My own test passed only because both of its types were in one rule.

**Cause.** The gap took the source's types, and a source without times never lists any: it has only those that it has sent so far.

**Fix.** For such a source the gap is for every type that anyone posts without times.

**Test.** `RefusedTimesTest.aMissingPostMayHaveOtherTypesThanTheOneThatCame`.

**Cost.** A 409 puts more rules in doubt.
