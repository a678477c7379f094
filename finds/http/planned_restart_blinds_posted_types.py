#!/usr/bin/env python3
"""Promised: restarting nodes one at a time makes no gap.

One post goes to node 2. Later, with no post under way, that node gets SIGTERM and is started
again. No client met any trouble. 30 s afterwards a refund with no charge is posted. It must be a
violation. With `control` there is no restart.
"""

import signal
import time

from rig import CONTROL, Cluster, finish, key, need, show, violations

RULES = (
    "event charge(order: key)\nevent refund(order: key)\nrule charged per order { expect "
    "refund only after charge }"
)
with Cluster(RULES) as cluster:
    cluster.post([{"event": "charge", "order": "first"}], node=2)
    time.sleep(5)
    need(
        cluster.run("node", "can-stop", "--wait", "--cluster", "127.0.0.1:7402").returncode
        in (0, 2),
        "the node cannot stop",
    )
    if not CONTROL:
        cluster.kill(2, signal.SIGTERM)
        cluster.start(2)
        cluster.wait(lambda: cluster.call(2, "/readyz")[0] == 200)
    cluster.settle()
    time.sleep(30)
    cluster.post([{"event": "refund", "order": "never charged"}])
    verdicts = cluster.await_verdict(lambda v: key(v) == "never charged", 30)
show(verdicts)
gaps = [v for v in verdicts if not v["binding"]]
finish(
    gaps or not violations(verdicts),
    f"{len(gaps)} gaps reported; the true failure is a "
    f"{'violation' if violations(verdicts) else 'suspect'}",
)
