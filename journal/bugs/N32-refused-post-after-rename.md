# N32: after a rename, a refused post was no gap for the old text

State: fixed

**Found by** a model that was asked to break the fix of L18. Release baf7057 has it too.

**How it showed.** `pay` became `payment from "pay"`. A post with an open order's payment was refused, and the order, which ran the old text, got a false violation.
After two renames the same happened with a post that was accepted.

**Cause.** The gap for the old name was left only after a good read, and only one old name was kept for each spelling.

**Fix.** Accepted and refused posts take the same path, and `DeclarationHistory` keeps every old name of a spelling.

**Test.** The case of renames in `JsonAcrossChangesTest` now renames twice, and has a refused post.

**Cost.** A post is searched once more for each old name of one spelling, while a version with that name runs.
