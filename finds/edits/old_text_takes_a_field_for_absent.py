#!/usr/bin/env python3
"""N4102: an optional field that a post has is never absent for an old text, or for a team.

`removed`: five fields leave the declaration, and the sender stops sending one of them.
`widened`: an optional int becomes a decimal of another name, and a post has 1.5.
`sum`: only a team reads a new optional sum of ints, and a post has 1.5.
In the controls, the sender goes on as before.
"""

import time

from rig import CASE, CONTROL, run, wait_for


def text(fields, *tests):
    return f"event hold(hold: key) event capture(hold: key{fields})\n" + "".join(
        f"""rule r{n} per hold {{ state start {{ on hold -> open }}
          state open {{ on capture if {test} fail "{test}" -> done  after 1h -> done }} }}\n"""
        for n, test in enumerate(tests)
    )


def steps(cluster):
    if CASE == "widened":
        before = text(", fee: optional int", "not has(fee)")
        after = text(', exact_fee: decimal from "fee"', "exact_fee < 0")
        capture = {"fee": 1 if CONTROL else 1.5}
    elif CASE == "sum":
        before, after = text(""), text(', fee: optional int from sum "fees[]"')
        capture = {"fees": [1 if CONTROL else 1.5]}
    else:
        fields = ", fee: optional int, tip: int, net: int, tax: int, duty: int"
        before = text(fields, "not has(fee)", "tip < 0", "net + tax + duty < 0")
        after = text("", "false", "false", "false")
        capture = {"fee": 1, "net": 9, "tax": 1, "duty": 1} | ({"tip": 1} if CONTROL else {})
    marker = 'rule marker per hold { state start { on capture fail "seen" } }'
    cluster.apply(before + marker)
    cluster.post({"event": "hold", "hold": "h1"})
    cluster.apply(after + marker)
    if CASE == "sum":
        rule = 'rule r per hold { state start { on capture if not has(fee) fail "no fee" } }'
        cluster.must("POST", "/v1/teams/set", {"name": "cards"})
        cluster.must("PUT", "/v1/rules?team=cards", {"files": {"main.rules": rule}})
    cluster.post({"event": "capture", "hold": "h1", **capture})
    wait_for(lambda: "marker" in [v["rule"] for v in cluster.verdicts()], 30, "the marker")
    time.sleep(3)
    told = [v for v in cluster.verdicts() if v["rule"] != "marker"]
    false = [v["message"] for v in told if v["verdict"] == "violation"]
    return not false, f"violations for a capture that has its fee: {false}"


run(steps, nodes=2)
