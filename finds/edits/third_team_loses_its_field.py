#!/usr/bin/env python3
"""N4101: an event that lacks one team's new field is a gap for that team alone.

Teams a and b each read a field that was added to `pay`, and that every post has. Team c then reads
one that nobody sends yet. The control leaves out c.
"""

import time

from rig import CONTROL, run, wait_for

RULE = 'rule r per pay { state start { on pay if %s > 100 fail "too much" } }'


def steps(cluster):
    cluster.apply("event pay(pay: key)")
    cluster.apply("event pay(pay: key, fee: int, tax: int, tip: int)")
    for team, field in [("a", "fee"), ("b", "tax"), ("c", "tip")][: 3 - CONTROL]:
        cluster.must("POST", "/v1/teams/set", {"name": team})
        files = {"files": {"main.rules": RULE % field}}
        print(cluster.must("PUT", f"/v1/rules?team={team}", files)["source_notes"])
    cluster.post({"event": "pay", "pay": "p1", "fee": 500, "tax": 500})

    def told():
        return [v for v in cluster.verdicts() if v["binding"]]

    wait_for(lambda: {"a.r", "b.r"} <= {v["rule"] for v in told()}, 30, "verdicts")
    time.sleep(3)
    kinds = sorted({(v["rule"], v["verdict"]) for v in told() if v["rule"] != "c.r"})
    return kinds == [("a.r", "violation"), ("b.r", "violation")], f"both were broken: {kinds}"


run(steps, nodes=2)
