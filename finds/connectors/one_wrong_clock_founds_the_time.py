#!/usr/bin/env python3
"""Promised: "Cluster time starts at the median of the voters' wall clocks."

Three nodes start together. The wall clock of the first in --bootstrap is 2 minutes fast, and is put
right once they are ready. A client with a right clock then posts a hold with its time.
With `control` the wrong clock is the second node's. It needs `cc`.
"""

import json
import time

from hosts import Host
from rig import CONTROL, eventually, run

RULES = """event hold(id: key) event capture(id: key)
rule captured per id { expect hold followed by capture within 3s }"""


def test(rig):
    host = Host(rig.folder)
    host.set_wall(120)
    for index in range(3):
        rig.node(index, "--bootstrap", rig.cluster, **(host.env if index == CONTROL else {}))
    assert eventually(lambda: all(map(rig.is_ready, range(3))), 90), "the cluster is not ready"
    host.set_wall(0)
    rig.apply(RULES)
    time.sleep(10)
    ahead = (int(rig.get("/v1/time")["time_ns"]) - time.time_ns()) / 1e9
    event = json.dumps({"event": "hold", "id": "h1", "time": time.time_ns()})
    status, text, _ = rig.call("/v1/events?max_delay_ms=2000", event.encode())
    return abs(ahead) < 1 and status == 200, f"{ahead:.1f} s ahead; the post got {status} {text}"


run(test)
