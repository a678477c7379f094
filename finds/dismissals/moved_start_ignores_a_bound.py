#!/usr/bin/env python3
"""N4161: an event's error bound counts at the start of a `clock` gap.

Truly, a phone places an order at 2.1 s and the bank pays it at 2.3 s. The shop reports the order
again at 6 s, and ships it at 8 s. The phone stamps 12 s with a bound of 10 s, so its gap starts at
2 s. The bank stamps 1.9 s, or 2.1 s in `control`, with a bound of 0.5 s.
"""

import time

from rig import CONTROL, run
from sources import Bridge, catch_up, stored

RULES = """
event placed(order: key)
event paid(order: key)
event shipped(order: key)
rule paid_first per order {
  state start { on placed -> open }
  state open { on paid -> paid  on shipped fail "shipped unpaid" -> done  after 1h -> done }
  state paid { after 1h -> done }
}
"""


def steps(cluster):
    def send(bridge, error_ms, **seconds):
        bridge.query = bridge.query.replace("error_ms=0", f"error_ms={error_ms}")
        times = {kind: start + int(at * 1e9) for kind, at in seconds.items()}
        events = [{"event": kind, "order": "o1", "time": at} for kind, at in times.items()]
        assert bridge.send(events) == 200

    cluster.apply(RULES)
    phone, bank = Bridge(cluster, "phone", "placed"), Bridge(cluster, "bank", "paid")
    shop = Bridge(cluster, "shop", "placed,shipped")
    start = max(bridge.promise() for bridge in (phone, bank, shop))
    time.sleep(12)
    send(bank, 500, paid=2.1 if CONTROL else 1.9)
    send(shop, 0, placed=6, shipped=8)
    send(phone, 10_000, placed=12)
    catch_up(cluster)
    told = [(v["verdict"], v["message"]) for v in stored(cluster) if v["binding"]]
    return {kind for kind, _ in told} == {"inconclusive"}, f"the order was paid, and got {told}"


run(steps, nodes=2)
