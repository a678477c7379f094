#!/usr/bin/env python3
"""N4104: a team's new event does not get the records of another team's rule refused.

The owner of `holds` adds an event that is one case of it, with a field that nobody sends yet.
No rule uses that event. In `misfit` the field is sent, with another type.
In the control the post has the field as declared.
"""

import json

from rig import CASE, CONTROL, run, wait_for

CAPTURED = 'event captured from "holds"(hold: key, status: text) if status == "captured"\n'
LARGE = 'event large from "holds"(hold: key, amount: int) if amount > 5000'


def steps(cluster):
    def apply(team, text):
        return cluster.call("PUT", f"/v1/rules?team={team}", {"files": {"main.rules": text}})

    for team in ("ledger", "cards"):
        cluster.must("POST", "/v1/teams/set", {"name": team})
    assert apply("ledger", CAPTURED)[0] == 200
    assert apply("cards", 'rule r per hold { state start { on captured fail "seen" } }')[0] == 200
    print(*apply("ledger", CAPTURED + LARGE))
    record = {"event": "holds", "hold": "h1", "status": "captured"}
    record |= {"amount": 1} if CONTROL else {"amount": 12.5} if CASE == "misfit" else {}
    code, said = cluster.call("POST", "/v1/events?on_arrival=true", json.dumps(record))
    assert code in (200, 400), said
    told = wait_for(lambda: [v for v in cluster.verdicts() if v["binding"]], 30, "a verdict")
    kind = told[0]["verdict"]
    return (code, kind) == (200, "violation"), f"the post got {code} {said}, and cards.r {kind}"


run(steps, nodes=2)
