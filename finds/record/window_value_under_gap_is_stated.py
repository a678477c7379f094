#!/usr/bin/env python3
"""In a violation's message, a value that depends on a gap is shown as `?`.

A card pays 100, 900 and 50, and the second payment is dropped. A fourth breaks `count > 1`
whatever was dropped, so it is a violation. Its message must give the true sum and maximum, or
`?`. With `past`, nothing is dropped, but the rules are added after the first two payments.
`control` has no gap.
"""

import time

from rig import CASE, CONTROL, run, wait_for

EVENT = "event pay(card: key, amount: int, last: bool)\n"
RULES = """
rule windowed per card {
  window n = count(pay) in any 1h
  window total = sum(pay.amount) in any 1h
  window top = max(pay.amount) in any 1h
  state start { on pay if last and n > 1 fail f"{n} {total} {top}" }
}
"""


def steps(cluster):
    def pay(amount, **more):
        cluster.post(
            {"event": "pay", "source": "till", "card": "c", "amount": amount, "last": False, **more}
        )
        time.sleep(0.5)

    late_rules = CASE == "past" and not CONTROL
    cluster.apply(EVENT + RULES * (not late_rules))
    pay(100)
    pay(900, lost=CASE != "past" and not CONTROL)
    if late_rules:
        cluster.apply(EVENT + RULES)
    pay(50)
    pay(1, last=True)

    def messages():
        found = {v["rule"]: v for v in cluster.verdicts() if v["verdict"] == "violation"}
        return "windowed" in found and {rule: verdict["message"] for rule, verdict in found.items()}

    try:
        said = wait_for(messages, 15, "the violation")
    except TimeoutError:
        return False, "no violation, though the count is over its limit whatever the gap held"
    right = all(
        word in (true, "?") for word, true in zip(said["windowed"].split(), ("4", "1051", "900"))
    )
    return right, f"count, sum and max were truly 4 1051 900, and the messages are {said}"


run(steps)
