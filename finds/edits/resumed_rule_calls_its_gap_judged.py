#!/usr/bin/env python3
"""N4106: a look-up does not call the time of a suspension judged, once the rule is resumed.

A bridge's last promise lies in the suspension. In the control there is no bridge.
"""

import time

from rig import CONTROL, run

TEXT = """event hold(hold: key) event capture(hold: key)
rule r per hold { expect hold followed by capture within 1h }"""


def steps(cluster):
    cluster.apply(TEXT)
    cluster.post({"event": "hold", "hold": "h1"})
    cluster.must("POST", "/v1/rules/suspend", {"rules": ["r"]})
    time.sleep(2)
    if not CONTROL:
        now = cluster.must("GET", "/v1/time")["time_ns"]
        query = f"source=s&incarnation=i&sequence=0&types=hold,capture&promise={now}"
        cluster.must("POST", f"/v1/events?{query}", "")
    cluster.must("POST", "/v1/rules/resume", {"rules": ["r"]})
    time.sleep(5)
    said = cluster.must("GET", "/v1/instances?rule=r&key=hold=h1")
    print(cluster.command("inspect", "r", "hold=h1").stdout)
    return said["in_doubt"] or "as_of" not in said, f"for a hold that is open: {said}"


run(steps, nodes=2)
