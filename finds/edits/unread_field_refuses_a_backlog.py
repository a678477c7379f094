#!/usr/bin/env python3
"""N4103: a field that was added, and that no rule read at an event's time, gets no post refused.

`note` gets two new fields in two edits. A bridge then posts events from between the edits.
In `unused` no rule uses `note`, and in `suspended` its only rule is suspended.
In `read` that rule runs, and the second edit only makes a rule read the first field.
In the control it runs, and nothing reads the fields.
"""

import json
import time

from rig import CASE, CONTROL, run

TEXT = """event hold(hold: key) event note(hold: key%s)
rule none per hold { state start { on hold fail "a hold" } }\n"""
if CONTROL or CASE in ("suspended", "read"):
    TEXT += "rule noted per hold { expect note at most once in any 1h }"


def steps(cluster):
    def now():
        return int(cluster.must("GET", "/v1/time")["time_ns"])

    def relay(*events):
        query = f"source=bridge&incarnation=i&sequence=0&promise={now()}"
        return cluster.call("POST", f"/v1/events?{query}", "\n".join(map(json.dumps, events)))

    cluster.apply(TEXT % "")
    if CASE == "suspended" and not CONTROL:
        cluster.must("POST", "/v1/rules/suspend", {"rules": ["noted"]})
    assert relay()[0] == 200
    cluster.apply(TEXT % ", author: text")
    time.sleep(1)
    events = [{"event": name, "hold": "h1", "time": now()} for name in ("hold", "note")]
    if CASE == "read" and not CONTROL:
        reader = 'rule signed per hold { state start { on note if author == "" fail "unsigned" } }'
        cluster.apply(TEXT % ", author: text" + reader)
    else:
        cluster.apply(TEXT % ", author: text, topic: text")
    code, said = relay(*events)
    assert code in (200, 400), said
    return code == 200, f"the bridge got {code} {said}"


run(steps, nodes=2)
