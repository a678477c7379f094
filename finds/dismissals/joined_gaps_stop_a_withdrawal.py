#!/usr/bin/env python3
"""A late event withdraws the violations that it could have averted.

Two processes share the name `pay`. The first overflows for a moment. The second then starts while
it is cut off, and captures a hold in time, which is reported as a violation. The first overflows
again, in 40 pieces, or 20 in `control`. Then the second gets through, and its capture is late.
"""

import time

from rig import CONTROL, run, wait_for
from sources import Bridge, catch_up, now, standing

RULES = """
event hold(hold: key)
event capture(hold: key)
rule settled per hold { expect hold followed by capture within 2s }
"""


def steps(cluster):
    def overflow(pieces):
        pay = Bridge(cluster, "pay", "capture")
        lost = {"event": "capture", "time": pay.promise(), "hold": "other", "lost": True}
        for _ in range(pieces):
            promise = max(now(cluster), lost["time"])
            pay.send([lost] * (10 if pay.sent else 1010), f"promise={promise}")
            lost["time"] = promise + 1
            time.sleep(0.15)
        pay.send([])

    cluster.apply(RULES)
    overflow(1)
    time.sleep(8)
    shop = Bridge(cluster, "shop", "hold")
    start = shop.promise()
    shop.send([{"event": "hold", "hold": "h1", "time": start}])
    wait_for(lambda: standing(cluster), 30, "the violation")
    time.sleep(3)
    overflow(20 if CONTROL else 40)
    catch_up(cluster)
    capture = {"event": "capture", "hold": "h1", "time": start + 1_000_000_000}
    if not standing(cluster) or Bridge(cluster, "pay", "capture").send([capture]) != 422:
        raise RuntimeError("the violation was withdrawn already, or the capture was not late")
    catch_up(cluster)
    time.sleep(8)
    false = standing(cluster)
    return not false, f"after the late capture, {len(false)} of 1 false violations still stand"


run(steps)
