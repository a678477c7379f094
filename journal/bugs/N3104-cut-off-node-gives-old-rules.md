# N3104: a paused or cut-off node gave old rules as the present ones

State: fixed

**Found by** a tester, which is a model, with `finds/core/cut_off_node_gives_old_answers.py`.

**How it showed.** 10 s after `apply` had returned, `rules diff` found no difference from the old file, and exited with 0.

**Cause.** The routes for rules, their history and machines, teams, destinations and retention read the node's own map.

**Fix.** They first catch up with the controller, or answer 503, on which commands try the next node. `send` and `export` ask with `unconfirmed=true`, since events must flow without a controller.
A lone voter does not ask itself: that would count as a decision, and put an old copy of its disk ahead of the cluster that grew from it.

**Test.** `SecuredClusterTest.aNodeThatWasPausedObeysNoRevokedTokenAndGivesNoOldRules`. Without the fix it fails only if the request is read before the new map.

**Cost.** Each such read takes a commit of the controller, and gets 503 while there is none.
