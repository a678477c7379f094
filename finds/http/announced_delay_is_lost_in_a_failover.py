#!/usr/bin/env python3
"""Promised: an empty post announces the delay; a stated delay is kept through failovers; an
event within the delay is never late.

A node is killed. A batching sender starts just then, and announces `max_delay_ms=60000` with an
empty post, which gets a 200. Its first batches come 35 s later, when the cluster is well again,
with events that are 10 s old. Each must get a 200. Each node is killed in turn, with an event
type of its own. With `control` the announcement is 1 s before the kill.
"""

import time

from rig import CONTROL, SECOND, Cluster, background, finish, need

RULES = "".join(
    f"event pay{n}(k: key)\nrule once{n} per k {{ expect pay{n} at most once in any 1h }}\n"
    for n in range(3)
)
with Cluster(RULES) as cluster:
    for n in range(3):
        cluster.post([{"event": "warm_up"}], node=(n + 1) % 3, on_arrival="true")
        if not CONTROL:
            cluster.kill(n)
        answer = cluster.post(node=(n + 1) % 3, timeout=10, max_delay_ms=60000, types=f"pay{n}")
        need(answer[0] == 200, answer)
        if CONTROL:
            time.sleep(1)
            cluster.kill(n)
        cluster.start(n)
        cluster.wait(lambda: cluster.call(n, "/readyz")[0] == 200)
        time.sleep(8)
    time.sleep(27)
    answers = {}
    for n in range(3):

        def batch(source):
            event = {"event": f"pay{n}", "k": source, "time": time.time_ns() - 10 * SECOND}
            answers[n, source] = cluster.post([event], max_delay_ms=60000, source=source)

        for sender in [background(batch, f"shop-{i}") for i in range(8)]:
            sender.join()
late = {which: answer for which, answer in answers.items() if answer[0] != 200}
for which, answer in late.items():
    print(which, answer)
finish(
    late,
    f"{len(late)} of {len(answers)} posts were refused, with events 10 s old under an "
    "announced delay of 60 s",
)
