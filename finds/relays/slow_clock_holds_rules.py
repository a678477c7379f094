#!/usr/bin/env python3
"""A source whose promises stay behind what was judged is silent after the source
wait, so "a clock an hour behind" is a gap, and rules go on.

A producer's clock is an hour behind. It writes ten records a second, and a heartbeat every 5 s
(`--heartbeats --max-delay 15s`). Another source breaks a rule that also uses the topic's type.
With `control`, the heartbeats come every second.
"""

import json
import time

from lab import CONTROL, kind, main, need, now_ms

RULES = """
event hold(k: key) event capture(k: key)
rule settled per k { expect hold followed by capture within 1s }
"""


def test(lab):
    kafka = lab.up(RULES, {"shop": 1, "beats": 1})
    lab.command("kafka", "shop", "--types=capture", "--heartbeats=beats", "--max-delay=15s")
    every = 1 if CONTROL else 5
    need(lab.call("POST", "/v1/events", json.dumps({"event": "hold", "k": "h"}))[0] == 200, "post")
    start = due = time.time()
    while time.time() < start + 120:
        behind = now_ms() - 3_600_000
        kafka.send("shop", {"event": "capture", "k": "other", "time": behind})
        if time.time() >= due:
            due += every
            kafka.send("beats", {"event": "heartbeat", "time": behind})
            if any(v["binding"] == {"k": "h"} for v in lab.verdicts()):
                return True, f"the hold had its verdict after {time.time() - start:.0f} s"
        time.sleep(0.1)
    print(lab.run("sources"))
    return False, f"the hold has no verdict after 120 s; others: {set(map(kind, lab.verdicts()))}"


main(test)
