#!/usr/bin/env python3
"""For a key that is live at a change, what breaks both texts is at least a suspect.

A rule allows 5 payments in any hour. A card pays 4 times, the window is changed to two hours
without `--fresh`, and the card pays 4 times more. That breaks both texts, so the card needs a
violation or a suspect. `control` has no edit.
"""

import time

from rig import CONTROL, run

RULES = """
event pay(card: key)
rule velocity per card { window n = count(pay) in any 1h  state start { on pay if n > 5 fail "too many" } }
"""  # noqa: E501


def steps(cluster):
    payments = [{"event": "pay", "source": "till", "card": "c"}] * 4
    cluster.apply(RULES)
    cluster.post(*payments)
    time.sleep(3)
    if (
        not CONTROL
        and cluster.call("PUT", "/v1/rules", {"files": {"main.rules": RULES.replace("1h", "2h")}})[
            0
        ]
        == 400
    ):
        return True, "the edit was refused"
    time.sleep(1)
    cluster.post(*payments)
    time.sleep(5)
    told = [
        verdict["verdict"] for verdict in cluster.verdicts() if verdict["binding"] == {"card": "c"}
    ]
    return bool(told), f"after 8 payments the card's verdicts are {told}"


run(steps)
