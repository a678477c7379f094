# N4141: a large post before `upgrade finalize` stops checking, and `status` does not say why

State: open

**Found by** a tester, which is a model, at commit 83d57ff5, with `finds/levels/large_post_before_finalize.py`. This is its
account. It showed in three runs of three, with 24 or 18 shards, the last at 8cc4bb32. The control passed with 18. No fix has been tried.

Three nodes with `--memory 1g` run this release at level 1. One post of 4 MB has events that go to every shard. Alerts
then stop, and posts get 429. The changelog admits that wait, but not the rest:

- 0.2.0 took the same post on 18 shards and went on alerting, in one run. So the releases do not behave alike (P283).
- `status` says only that shards are behind and that checking is not gaining, as under overload (P62).
- `node can-stop` says no, so a restart by the documented steps waits, also one to go back.

`upgrade finalize` ended the wait in each run, and the alert came. That command is refused while an old node remains.
That case was not run.

**Cause.** Below level 2, `Feed.route` holds back an entry whose batches take over a sixteenth of the memory, which is
less than 0.2.0 can survive. `Feed.awaitSecondLevel` tells only the node's log.

**Left.** Put that wait in the lane's status, with the command that ends it. Or serve such an entry to a few ranges at a
time, which needs no new message.
