# N4141: a large post before `upgrade finalize` stops checking, and `status` does not say why

State: fixed

**Found by** a tester, which is a model, at commit 83d57ff5, with `finds/levels/large_post_before_finalize.py`. This is its
account. It showed in three runs of three, with 24 or 18 shards, the last at 8cc4bb32. The control passed with 18.

Three nodes with `--memory 1g` run this release at level 1. One post of 4 MB has events that go to every shard. Alerts
then stop, and posts get 429. The changelog admits that wait, but not the rest:

- 0.2.0 took the same post on 18 shards and went on alerting, in one run. So the releases do not behave alike (P283).
- `status` says only that shards are behind and that checking is not gaining, as under overload (P62).
- `node can-stop` says no, so a restart by the documented steps waits, also one to go back.

`upgrade finalize` ended the wait in each run, and the alert came. That command is refused while an old node remains.
That case was not run.

**Cause.** Below level 2, `Feed.route` holds back an entry whose batches take over a sixteenth of the memory, which is
less than 0.2.0 can survive. `Feed.awaitSecondLevel` tells only the node's log.

**Fix.** Entries go in pieces at every level, since [no node of 0.2.0 runs beside this release](../no-work-beside-0.2.0.md).

In 0.3.0, such an entry went whole to as many ranges as fit, and to the others a second later. One whose batch for a
single range took a sixteenth of the memory still waited for `upgrade finalize`.

**Test.** `EntryPiecesTest.oneThatDoesNotGoesInPieces`, at level 1.
