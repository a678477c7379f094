#!/usr/bin/env python3
"""N4160: an edit of a field that no rule reads leaves senders and other teams' rules going.

Team a owns the record, and team b's rule reads only its key. `fee` is read by nobody.

case: `fee` is optional, and a second case of the record declares it without that word.
optional: the word `optional` is taken off `fee`.
type: a second case declares `fee` with another type.
undone: a second case is removed, senders stop sending `fee` as the manual says, and both return.

In `control`, the last edit adds `fee` to a record that has never had it.
"""

import json

from rig import CASE, CONTROL, run
from sources import catch_up, standing

PAY = 'event pay from "row"(pay: key, status: text%s) if status != "void"\n'
BIG = 'event big from "row"(pay: key, status: text%s) if status == "big"\n'
FEE, MAYBE = ", fee: int", ", fee: optional int"
TEXTS = {
    "case": (PAY % MAYBE, PAY % MAYBE + BIG % FEE),
    "optional": (PAY % MAYBE, PAY % FEE),
    "type": (PAY % FEE, PAY % FEE + BIG % ", fee: bool"),
    "undone": (PAY % FEE + BIG % FEE, PAY % "", PAY % FEE + BIG % FEE),
}


def steps(cluster):
    def apply(team, text):
        return cluster.call("PUT", f"/v1/rules?team={team}", {"files": {"main.rules": text}})

    def post(key):
        line = {"event": "row", "pay": key, "status": "big"}
        line |= {"fee": 5} if CASE == "type" else {}
        return cluster.call("POST", "/v1/events?on_arrival=true", json.dumps(line))

    *earlier, last = TEXTS[CASE or "case"]
    for team in "ab":
        cluster.must("POST", "/v1/teams/set", {"name": team})
    for text in [PAY % ""] if CONTROL else earlier:
        assert apply("a", text)[0] == 200
    assert apply("b", 'rule r per pay { state start { on pay fail "paid" } }')[0] == 200
    assert post("before")[0] == 200
    code, said = apply("a", last)
    assert code in (200, 400), said
    print("apply:", code, said.get("source_notes", said))
    answer = post("after")
    catch_up(cluster)
    failed = sorted(v["binding"]["pay"] for v in standing(cluster))
    return failed == ["after", "before"], f"the post got {answer}, and b's violations are {failed}"


run(steps, nodes=2)
