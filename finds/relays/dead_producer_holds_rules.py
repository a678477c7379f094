#!/usr/bin/env python3
"""After the source wait a dead producer is a gap, and rules go on.

The only listed producer stops for good. Every 5 s the topic gets a record from elsewhere, of a type
that no rule declares, whose time is an hour ago. With `control` its time is the present.
"""

import json
import time

from lab import CONTROL, main, need, now_ms

RULES = """
event hold(k: key) event capture(k: key)
rule settled per k { expect hold followed by capture within 1s }
"""


def test(lab):
    kafka = lab.up(RULES, {"shop": 1, "beats": 1})
    lab.command("kafka", "shop", "--types=capture", "--heartbeats=beats", "--max-delay=2s")
    for _ in range(30):
        kafka.send("beats", {"event": "heartbeat", "time": now_ms()})
        time.sleep(0.2)
    need(lab.call("POST", "/v1/events", json.dumps({"event": "hold", "k": "h"}))[0] == 200, "post")
    start = time.time()
    while time.time() < start + 130:
        kafka.send("shop", {"event": "note", "time": now_ms() - (0 if CONTROL else 3_600_000)})
        time.sleep(5)
        if any(v["binding"] == {"k": "h"} for v in lab.verdicts()):
            return True, f"the hold had its verdict after {time.time() - start:.0f} s"
    print(lab.run("sources"))
    return False, f"{len(lab.verdicts())} verdicts in the 130 s since the producer stopped"


main(test)
