# N681: `apply` said that a changed rule's instances are forgotten, while its storm went on

State: partly fixed

**Found by** a model that corrected `after 1ms fail -> open` to `after 1m` with a plain `rules apply`. One live key then gave 9,787 `edit:` suspects in 10 s.
`apply` had said that instances "are forgotten when they enter their state again".

**Cause.** The instance lingers, with the old text's timer, because the new text may hold its key for ever. That is as documented, and no verdict is wrong. The message left lingering out.

**Fix.** The message says that instances may linger and give suspects, and names `--fresh`. The manual says how to end a storm. With `--fresh`, the same run gave no verdict from 2 s after the edit on.

**Option not built.** Only one suspect for a lingering timer that enters its own state again. That would break the promise that every step which breaks both texts is at least a suspect.

**Test.** `RuleChangeOptionsTest`.

**Left.** A plain edit still does not end a storm.
