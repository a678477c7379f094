#!/usr/bin/env python3
"""Dismissing a rule's `unsure` gap ends the doubt from races, and no other.

One card's payments race, which `gaps list` shows as the gap `unsure`. Another card's refund is
dropped, which is a gap of its own. The operator dismisses the first, unless in `control`. The
second card then pays again, and is truly far under its limit.
"""

from rig import CONTROL, run
from sources import Bridge, catch_up, now, standing

RULES = """
event pay(card: key, amount: int)
event refund(card: key, amount: int)
rule limit per card {
  window spent = sum(pay or refund.amount) in any 1h
  state start { on pay if spent > 100 fail f"spent {spent}" -> quiet }
  state quiet { after 1h -> done }
}
"""


def steps(cluster):
    def pay(amount, **more):
        bridge = Bridge(cluster, "till", "pay,refund")
        bridge.send([{**event, "card": "b", "amount": amount, "time": bridge.promise(), **more}])

    cluster.apply(RULES)
    cluster.post(query="max_delay_ms=2000&types=pay")
    event = {"event": "pay"}
    racer = {**event, "card": "a", "time": now(cluster)}
    racers = {**racer, "source": "x", "amount": 150}, {**racer, "source": "y", "amount": -90}
    cluster.post(*racers, query="max_delay_ms=2000")
    pay(90)
    pay(-90, event="refund", lost=True)
    catch_up(cluster)
    gaps = cluster.must("GET", "/v1/gaps")["gaps"]
    (unsure,) = (gap["id"] for gap in gaps if gap["cause"] == "unsure")
    if not CONTROL:
        cluster.command("gaps", "dismiss", unsure).check_returncode()
    pay(20)
    catch_up(cluster)
    false = [v["message"] for v in standing(cluster) if v["binding"] == {"card": "b"}]
    return not false, f"the card has spent 20, and its violations are {false}"


run(steps)
