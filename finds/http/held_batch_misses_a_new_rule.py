#!/usr/bin/env python3
"""Promised: for a new or changed rule the past is a gap; an empty post announces the delay; a
late event is a gap.

A hold happens, the rule is edited, and the capture happens. The sender then posts both, in the
cluster's first batch of these types. The new text does not see the hold, so the capture must be
a suspect at worst.

held  The sender has announced `max_delay_ms=15000`, and its batch gets a 200.
late  It has not, so the hold gets a 422, which says that it is now a gap.
With `control` the cluster has had one other hold before.
"""

import time

from rig import CONTROL, Cluster, case, finish, need, say, show, violations, withdrawn

RULES = (
    "event hold(hold: key)\nevent capture(hold: key)\nrule held_first per hold { expect "
    "capture only after hold within 1h }"
)
delay, status = (15000, 200) if case("held", "late") == "held" else (500, 422)
with Cluster(RULES) as cluster:
    earlier = [{"event": "hold", "hold": "other", "time": time.time_ns()}] if CONTROL else []
    cluster.post(earlier, max_delay_ms=delay, types="hold,capture")
    time.sleep(20)
    batch = [{"event": "hold", "hold": "h1", "time": time.time_ns()}]
    time.sleep(2)
    say(cluster.apply(RULES.replace("1h", "2h")))
    time.sleep(1)
    batch.append({"event": "capture", "hold": "h1", "time": time.time_ns()})
    answer = cluster.post(batch, max_delay_ms=delay)
    need(answer[0] == status, answer)
    verdicts = cluster.await_verdict(lambda v: "withdraws" in v, 10 + delay / 1000)
show(verdicts)
finish(
    violations(verdicts),
    f"the batch got {status}; {len(violations(verdicts))} false violations, "
    f"{len(withdrawn(verdicts))} withdrawn",
)
