#!/usr/bin/env python3
"""Promised: a slice gets each source's events in emission order; a successor goes on where a
paused bridge stopped.

One clock dates a log, so its bridge says `error_ms=0`, as bridges.md allows. A hold and its
capture have the same time, as rows of one transaction do. The bridge relays the hold and pauses,
and its successor goes on with the capture. That happens 16 times. There must be no violation.
With `control` one incarnation makes the same posts.
"""

import time

from rig import CONTROL, MS, Cluster, finish, key, need, show, violations, withdrawn

RULES = (
    "event hold(hold: key)\nevent capture(hold: key)\nrule held_first per hold { expect "
    "capture only after hold within 1h }"
)
with Cluster(RULES) as cluster:
    incarnation, sequence = 0, 0

    def relay(events, **more):
        global sequence
        answer = cluster.post(
            events, source="ledger", incarnation=incarnation, sequence=sequence, error_ms=0, **more
        )
        need(answer[0] == 200, answer)
        sequence += len(events)

    relay([], promise=time.time_ns())
    for n in range(16):
        time.sleep(0.2)
        now = time.time_ns() // MS * MS
        relay(
            [{"event": "hold", "hold": f"h{n}", "time": now}],
            promise=now - 1,
            close="false" if CONTROL else "pause",
        )
        if not CONTROL:
            incarnation, sequence = incarnation + 1, 0
        relay([{"event": "capture", "hold": f"h{n}", "time": now}], promise=now)
    relay([{"event": "capture", "hold": "planted", "time": time.time_ns()}], close="true")
    cluster.await_verdict(lambda v: key(v) == "planted", 30)
    time.sleep(2)
    verdicts = cluster.verdicts()
show(verdicts)
failed = [key(v) for v in violations(verdicts)]
need("planted" in failed, "the planted violation did not come")
finish(
    len(failed) > 1,
    f"{len(failed) - 1} of 16 captures were judged before their holds, as false violations; "
    f"{len(withdrawn(verdicts))} withdrawn",
)
