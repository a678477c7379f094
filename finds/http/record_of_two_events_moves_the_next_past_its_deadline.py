#!/usr/bin/env python3
"""Promised: an event at the deadline is in time.

A bridge with `error_ms=0` relays rows whose times are whole seconds. A capture comes exactly at
its deadline, first in its post. The post before ended at the same second, and had a record that
became two events. There must be no violation. With `control` that record becomes one event.
"""

import time

from rig import CONTROL, SECOND, Cluster, finish, key, need, violations

RULES = """
event hold(hold: key)
event capture(hold: key)
event large from "row"(id: key, amount: int) if amount > 100
event any_row from "row"(id: key, amount: int) if amount > 0
rule captured per hold { expect hold followed by capture within 2s }
"""
with Cluster(RULES) as cluster:
    start = (time.time_ns() // SECOND + 2) * SECOND
    bridge = dict(source="ledger", incarnation="1", error_ms=0)
    cluster.post(sequence=0, promise=time.time_ns(), **bridge)
    time.sleep(5)
    first = [{"event": "hold", "hold": hold, "time": start} for hold in ("h1", "planted")]
    first.append(
        {"event": "row", "id": "r1", "amount": 5 if CONTROL else 500, "time": start + 2 * SECOND}
    )
    answers = [
        cluster.post(first, sequence=0, promise=start + 2 * SECOND - 1, **bridge),
        cluster.post(
            [{"event": "capture", "hold": "h1", "time": start + 2 * SECOND}],
            sequence=3,
            close="true",
            **bridge,
        ),
    ]
    need(all(status == 200 for status, _ in answers), answers)
    cluster.await_verdict(lambda v: key(v) == "planted", 30)
    time.sleep(3)
    failed = [key(v) for v in violations(cluster.verdicts())]
need("planted" in failed, "the planted violation did not come")
finish("h1" in failed, f"violations {failed}; h1 was captured exactly at its deadline")
