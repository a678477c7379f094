#!/usr/bin/env python3
"""Promised: rules wait for a bridge's promises; only a newcomer's event withdraws a violation.

An HTTP bridge relays a log whose rows may be up to 10 s out of order, so it promises only what
is 10 s old, and keeps every promise. A hold's capture happens 1 s after it, 1 s before the
deadline, and shows in the log 7 s later. Other holds' rows pass it. There must be no violation.
With `control` no row passes it.

bounded  The default error of 50 ms.
exact    `error_ms=0`.
"""

import time

from rig import CONTROL, MS, SECOND, Cluster, case, finish, need, show, violations, withdrawn

RULES = (
    "event hold(hold: key)\nevent capture(hold: key)\nrule captured per hold { expect hold "
    "followed by capture within 2s }"
)
with Cluster(RULES) as cluster:
    sequence, began, answers = 0, time.time_ns(), set()

    def relay(*events, **more):
        global sequence
        promise = max(began, time.time_ns() - 10 * SECOND)
        error = 50 if case("bounded", "exact") == "bounded" else 0
        answers.add(
            cluster.post(
                events,
                source="ledger",
                incarnation="1",
                sequence=sequence,
                promise=promise,
                error_ms=error,
                **more,
            )[0]
        )
        sequence += len(events)
        return promise

    relay()
    time.sleep(1)
    held = time.time_ns()
    relay({"event": "hold", "hold": "h1", "time": held})
    for n in range(32):
        time.sleep(max(0, (held + (n + 1) * 250 * MS - time.time_ns()) / SECOND))
        promise = relay(
            *(
                {"event": event, "hold": f"other-{n}", "time": time.time_ns()}
                for event in ("hold", "capture")
                if not CONTROL
            )
        )
    early = violations(cluster.verdicts())
    need(promise < held + SECOND, "the script was too slow to keep its promise")
    relay({"event": "capture", "hold": "h1", "time": held + SECOND}, close="true")
    time.sleep(8)
    verdicts = cluster.verdicts()
show(verdicts)
finish(
    violations(verdicts),
    f"answers {answers}; {len(violations(verdicts))} false violations, {len(early)} of them "
    "while the promise was "
    f"still before the hold, and {len(withdrawn(verdicts))} withdrawn",
)
