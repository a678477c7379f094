#!/usr/bin/env python3
"""N4100: a rename gives an old text no false violation, even if the old name is used again.

Cases: `event` and `field`. The control gives the newcomer a name of its own.
"""

import time

from rig import CASE, CONTROL, run, wait_for

HOLD = "event hold(hold: key)\n"
SETTLED = "rule r per hold { expect hold followed by %s within 15s }"
COVERED = """rule r per hold { state start { on hold -> open }
  state open { on capture if %s < 100 fail "too little" -> done  after 1h -> done } }"""
TEXTS = {
    "event": (
        "event capture(hold: key)\n" + SETTLED % "capture",
        'event card_capture from "capture"(hold: key)\n'
        + f'event {"other" if CONTROL else "capture"} from "bank.capture"(hold: key)\n'
        + SETTLED % "card_capture",
    ),
    "field": (
        'event capture(hold: key, amount: int from "gross")\n' + COVERED % "amount",
        f'event capture(hold: key, gross: int, {"net" if CONTROL else "amount"}: int from "net")\n'
        + COVERED % "gross",
    ),
}


def steps(cluster):
    before, after = TEXTS[CASE or "event"]
    cluster.apply(HOLD + before)
    cluster.post({"event": "hold", "hold": "good"}, {"event": "hold", "hold": "bad"})
    start = time.monotonic()
    code, said = cluster.call("PUT", "/v1/rules", {"files": {"main.rules": HOLD + after}})
    assert code in (200, 400), said
    cluster.post({"event": "capture", "hold": "good", "gross": 110, "net": 90})
    if CASE == "field":
        cluster.post({"event": "capture", "hold": "bad", "gross": 11, "net": 9})
    assert time.monotonic() - start < 12, "the requests were too slow"
    wait_for(lambda: "bad" in [v["binding"].get("hold") for v in cluster.verdicts()], 60, "bad")
    time.sleep(2)
    false = [
        v["message"]
        for v in cluster.verdicts()
        if v["verdict"] == "violation" and v["binding"] == {"hold": "good"}
    ]
    return not false, f"apply got {code}. Violations of a hold that kept both texts: {false}"


run(steps, nodes=2)
