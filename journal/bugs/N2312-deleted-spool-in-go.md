# N2312: Go never notices that its spool was deleted, if `Tag()` comes before `Emit`

State: open

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/emitters/go_never_leaves_a_deleted_spool.py`. This is its account. No fix has been merged.

`go_never_leaves_a_deleted_spool.py`. **Loss, and false alerts once the old source is retired. One ordinary fault.** Runs: 3 of 3.

`Emit` says true, and writes to the deleted file. After 1 MiB it would drop everything, for good.

**Cause, confirmed by a patch.** `hasSpool` looks only when `offsetUntilNs` has passed, and `TagAfter` renews that without looking. **Fix.** Give the check a timer of its own.
