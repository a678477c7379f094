# N951: the failure or restart of a node that has had no post withdraws true violations

State: open

**Found by** a model that ran real nodes under load, with two clients that post events without times. It showed in each of four runs: a restart by `node can-stop` and SIGTERM, SIGTERM with a second fault,
a cut, and the loss of a zone. Each withdrew 2 to 4 true violations of the one rule that used posted types. Each withdrawal left a suspect, and rules that only emitters feed kept all theirs.

**Cause.** Lanes do not wait for a node without a [lease](../post-leases.md). They ask it once a second, and take it for silent after 2.2 s. A client may have tried it meanwhile, so the `delayed` gap starts at its last word.
By then the failures of those seconds have been reported, and a gap that is announced late withdraws them. This is as [the manual](../../docs/http.md#when-posts-are-kept-out) says.

The same check saw no such withdrawal at 8f41992a, and this logic has not changed since. The likely reason is that a failover used to hold all rules until the gap was known. That was not measured.

| Option, none of them built | Cost |
|---|---|
| A node that is told to stop gives a last word, which covers its absence | It helps only planned restarts. A client may still try the stopped node |
| Hold the posted types at a node's last word while its lane fails over, or once a question to it is overdue | Their alerts come up to 2.2 s later in a fault, and the same failures are suspects from the start |

**Test.** `PostLeasesTest.aTrueViolationIsNotWithdrawnWhenANodeWithoutALeaseFails`.
