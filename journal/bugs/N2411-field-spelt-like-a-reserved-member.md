# N2411: a field that JSON spells `source`, `after` or `lost` also had its reserved meaning

State: fixed

**Found by** a model that tested files and posts, with `finds/http/field_named_like_a_reserved_member.py`. It is what was left of [N19](N19-trace-overwrites-field.md).
A paying account in `source` moved unsorted rows, and a date in `after` moved its event. Both gave false violations. With `lost: bool`, a true one was missed. The same rows as CSV were judged rightly.

**Cause.** `EventDecoder` never asked whether the member was a declared field.

| Option | |
|---|---|
| A compile error | Stored rules must still load, and a feed's names are not the rule writer's to choose |
| Stop until an option decides | Posts have no such option, and a running `kafka` would stop at the upgrade |
| The field wins wherever any event declares it | One team's declaration would change how another's lines are read |
| The field wins in lines of that spelling | Built. Tables and the clients' `trace` already work so |

**Fix.** Such a member is only data, in files, posts and Kafka records. `check` notes that, and names the option that gives it both meanings.

**Test.** `SavedFilesTest.aDeclaredFieldIsOnlyDataThoughItIsSpeltLikeAReservedMember`.

**Cost.** Whoever declared `source` in order to read the emitter's name must now pass `--source-column source`, or in a post the parameter `source`.
