#!/usr/bin/env python3
"""A mute keeps the verdicts whose time lies in it from every destination.

The link between the leader and the verdict log's primary fails. A rule is then muted, with a 200,
and broken. The webhook must not hear of that. With `unmute`, a mute is ended instead, and the
webhook must hear of every later violation. `control` has no fault.
"""

import time

from rig import CASE, CONTROL, run, wait_for, webhook

RULES = """
event alarm(name: key)
event ping(name: key)
rule loud per name { state start { on alarm fail "alarm" } }
rule marker per name { state start { on ping fail "ping" } }
"""


def steps(cluster):
    cluster.apply(RULES)
    got, mute = webhook(cluster, "pager"), {"rule": "loud", "for_ms": 600_000}
    for _ in range(4):
        time.sleep(5)
        leader, pair, _ = cluster.roles()
        if leader not in pair:
            break
        cluster.kill(leader)
        time.sleep(3)
        cluster.start(leader)
        cluster.settle()
    else:
        raise RuntimeError("the leader always holds the verdict log")
    if CASE == "unmute":
        cluster.must("POST", "/v1/rules/mute", mute)
        time.sleep(2)
    if not CONTROL:
        cluster.cut([leader], pair[:1])
    path, body = ("unmute", {"rule": "loud"}) if CASE == "unmute" else ("mute", mute)
    cluster.must("POST", f"/v1/rules/{path}", body, node=leader)
    for n in range(40):
        time.sleep(0.2)
        cluster.post({"event": "alarm", "name": f"a{n}"}, node=pair[1])
    cluster.heal()
    cluster.settle()
    cluster.post({"event": "ping", "name": "end"})
    wait_for(lambda: any(v["rule"] == "marker" for v in got), 60, "the webhook to catch up")
    time.sleep(6)
    stored = sum(v["rule"] == "loud" and v["verdict"] == "violation" for v in cluster.verdicts())
    heard = len({v["id"] for v in got if v["rule"] == "loud"})
    right = stored == 40 and heard == (40 if CASE == "unmute" else 0)
    return right, f"after the {path}, {stored} violations were stored and the webhook got {heard}"


run(steps)
