#!/usr/bin/env python3
"""N4164: a suspect that a silent source's late event prevented never becomes a violation.

A card's limit is raised from 1 to 9 while the bank is cut off, and the card pays 5. The bank
returns, and its event is late. The operator dismisses that `late` gap, unless in `control`.
The rule `kept` holds the limit in a variable, and `looked_up` looks it up.
"""

import time

from rig import CASE, CONTROL, run, wait_for
from sources import Bridge, catch_up, standing, stored

RULES = """
event limit(card: key, most: int)
event pay(card: key, amount: int) with most from last limit by card within 1h
rule looked_up per card { state start { on pay if amount > most fail "over the limit" } }
rule kept per card { var cap: int = 0
  state start { on limit set cap = most -> known }
  state known { on limit set cap = most  on pay if amount > cap fail "over the limit"
                after 1h -> done } }
"""


def steps(cluster):
    def event(kind, at, **fields):
        return [{"event": kind, "card": "c1", "time": at, **fields}]

    cluster.apply(RULES)
    bank, shop = Bridge(cluster, "bank", "limit"), Bridge(cluster, "shop", "pay")
    first = bank.promise()
    bank.send(event("limit", first, most=1), f"promise={first}")
    time.sleep(2)
    shop.send(event("pay", shop.promise(), amount=5))
    wait_for(lambda: any(v.get("suspect") for v in stored(cluster)), 60, "the suspects")
    bank.send(event("limit", first + 10**9, most=9, lost=CASE == "dropped"))
    catch_up(cluster)
    for gap in cluster.must("GET", "/v1/gaps")["gaps"]:
        print(gap["cause"], gap["state"], gap["rules"])
        if gap["cause"] == "late" and not CONTROL:
            cluster.command("gaps", "dismiss", gap["id"]).check_returncode()
    catch_up(cluster)
    false = [v["rule"] for v in standing(cluster)]
    return not false, f"the card kept its limit, and its violations are {false}"


run(steps, nodes=2, options=["--source-wait", "10s"])
