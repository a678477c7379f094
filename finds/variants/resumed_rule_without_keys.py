#!/usr/bin/env python3
"""N4163: a look-up of a resumed rule `per all` does not call the time of its suspension judged.

A bridge's last promise lies in the suspension. In `control`, the rule is `per hold`.
"""

import time

from rig import CONTROL, run
from sources import Bridge, now

TEXT = """event hold(hold: key) event capture(hold: key)
rule r per %s { expect hold followed by capture within 1h }"""


def steps(cluster):
    cluster.apply(TEXT % ("hold" if CONTROL else "all"))
    cluster.post({"event": "hold", "hold": "h1"})
    cluster.must("POST", "/v1/rules/suspend", {"rules": ["r"]})
    time.sleep(2)
    Bridge(cluster, "s", "hold,capture").send([], f"promise={now(cluster)}")
    cluster.must("POST", "/v1/rules/resume", {"rules": ["r"]})
    time.sleep(5)
    said = cluster.must("GET", "/v1/instances?rule=r" + "&key=hold=h1" * CONTROL)
    return said["in_doubt"] or "as_of" not in said, f"for a hold that is open: {said}"


run(steps, nodes=2)
