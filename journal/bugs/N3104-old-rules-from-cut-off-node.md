# N3104: a paused or cut-off node gives old rules as the present ones

State: open

**Found by** a tester, which is a model, at commit 6de7f98a, with `finds/core/cut_off_node_gives_old_answers.py`. This is its account. No fix has been merged.

`cut_off_node_gives_old_answers.py`. **Wrong answer. One ordinary fault.**

10 s after `apply` has returned, `rules diff` against the old file says "There is no difference", and `rules history` and
`rules list` lack the change. All exit with 0, though `--cluster` lists healthy nodes too. It showed in 1 of 1 runs, and over HTTP
after one pause and one cut. In the control those three commands were right, but it failed on a misspelt fourth command of the
script's own. That was removed, and the script has not run since.
**Cause.** These routes read the node's own map. `backup` sends `CatchUp` first, and was right.
**Fix.** Use `ClusterAccess.newestMap`, or answer 503.
