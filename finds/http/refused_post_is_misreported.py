#!/usr/bin/env python3
"""Promised: an inconclusive's cause is the true one; events that are mended within 0.7 s make no
gap.

cause   A prompt post gets 400 for a wrong field. Its gap's cause must not be `late`. With
        `control` its key is wrong too.
mended  A timed post gets 400 for lacking `max_delay_ms`, and is at once sent again with it, as
        the error asks. There must
        be no gap. With `control` the first try has the parameter, and a wrong field instead.
"""

import json
import time

from rig import CONTROL, MS, Cluster, case, finish, need, show

with Cluster(
    "event pay(id: key, n: int)\nrule once per id { expect pay at most once in any 1h }"
) as cluster:
    cluster.post([{"event": "pay", "id": "first", "n": 1, "time": time.time_ns()}],
                 max_delay_ms=2000)
    cluster.post(["not JSON"])
    time.sleep(4)
    event = {"event": "pay", "id": "1", "n": 1, "time": time.time_ns()}
    if case("cause", "mended") == "cause":
        answers = [
            cluster.post([{**event, "n": "x", "id": None if CONTROL else "1"}], max_delay_ms=2000)
        ]
    else:
        first = (
            cluster.post([{**event, "n": "x"}], max_delay_ms=2000, headers={"Idempotency-Key": "k"})
            if CONTROL
            else cluster.post([event], headers={"Idempotency-Key": "k"})
        )
        answers = [
            first,
            cluster.post([event], max_delay_ms=2000, headers={"Idempotency-Key": "k"}),
        ]
        need(time.time_ns() - event["time"] < 600 * MS, "the second try was too slow")
    need(answers[0][0] == 400, answers)
    time.sleep(8)
    show(cluster.verdicts())
    causes = [
        json.loads(line)["cause"]
        for line in cluster.run("gaps", "list", "--json").stdout.splitlines()
    ]
finish(
    "late" in causes or (len(answers) == 2 and "malformed" in causes),
    f"answers {[status for status, _ in answers]}; gaps with the causes {causes}",
)
