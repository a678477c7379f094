#!/usr/bin/env python3
"""A late event withdraws only later violations that it could have averted.

A rule uses a look-up `within 2s`. One session breaks it, and 0.6 s LATER a login happens, which
is posted too late. That login cannot have averted the earlier violation. With `beyond`, the
violation comes 6 s after the login instead, which is further than the look-up reaches. In both
it must stand. In `control` the login is posted in time.
"""

import json
import time

from rig import CASE, CONTROL, run, wait_for

SECOND = 10**9
RULES = """
event login(user: key, session: key, quota: int)
event use(session: key, size: int) with user, quota from last login by session within 2s
rule within_quota per user { state start { on use if size > quota fail "over the quota" } }
"""


def steps(cluster):
    def post(event, at, **fields):
        time.sleep(max(0, at - time.time_ns()) / SECOND)
        line = {"event": event, "source": "app", "time": at, "session": "s", **fields}
        return cluster.call("POST", "/v1/events?max_delay_ms=1000&error_ms=5", json.dumps(line))[0]

    cluster.apply(RULES)
    cluster.must("POST", "/v1/events?max_delay_ms=1000&error_ms=5&types=login,use", "")
    start = (time.time_ns() // SECOND + 8) * SECOND
    late_at = start + 8 * SECOND // 10
    use_at = start + 2 * SECOND // 10 if CASE != "beyond" else late_at + 6 * SECOND
    if CONTROL and CASE:
        post("login", late_at, user="u", quota=1000)
    if {post("login", use_at - SECOND // 2, user="u", quota=10), post("use", use_at, size=99)} != {
        200
    }:
        raise RuntimeError("a prompt post was refused")
    if CONTROL and not CASE:
        post("login", late_at, user="u", quota=1000)
    wait_for(
        lambda: any(verdict["verdict"] == "violation" for verdict in cluster.verdicts()),
        30,
        "the violation",
    )
    time.sleep(2)
    if not CONTROL and post("login", late_at, user="u", quota=1000) != 422:
        raise RuntimeError("the login was not late")
    time.sleep(6)
    withdrawn = [verdict["reason"] for verdict in cluster.verdicts() if "withdraws" in verdict]
    seen = f"a violation {(use_at - late_at) / SECOND:+.1f} s from the login"
    return not withdrawn, f"{seen} was withdrawn: {withdrawn[0]}" if withdrawn else f"{seen} stands"


run(steps)
