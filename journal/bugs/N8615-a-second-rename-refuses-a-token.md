# N8615: after an event's second rename, a token for its first name was refused

State: fixed

**Found by** a tester, which is a model, on real processes.

**How it showed.** `paid` became `payment` and then `payment_received`, with one spelling. A token with `--types paid` got 403 for `payment`, while the middle text had instances or a post was in flight. Its events were a gap.

**Cause.** `Renames.covers` went by the heirs that the newest files declare, and the middle name is none of those.

**Fix.** It goes by all heirs. The middle name's records have the spelling that the token was given, so it reaches nothing more.

**Test.** `RenamesTest`, in its chain of three names.
