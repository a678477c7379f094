#!/usr/bin/env python3
"""A command that is restarted within the source wait makes no gap.

`--heartbeats --max-delay 2m`, and a heartbeat every 20 s, which is six times in the delay. Records
reach Kafka 1 s after their times. The command is restarted at once, just after a heartbeat.
With `control` it is not restarted.
"""

import time

from lab import CONTROL, kind, main, need, now_ms

RULES = """
event tick(k: key)
rule total per k { var n: int = 0 state start { on tick set n = n + 1 } }
"""


def test(lab):
    kafka = lab.up(RULES, {"shop": 1, "beats": 1})
    words = ["kafka", "shop", "--heartbeats=beats", "--max-delay=2m"]
    relay = lab.command(*words)
    sent = 0

    def run(seconds):
        nonlocal sent
        kafka.send("beats", {"event": "heartbeat", "time": now_ms() - 1000})
        end = time.time() + seconds
        while time.time() < end:
            kafka.send("shop", {"event": "tick", "k": "k", "time": now_ms() - 1000})
            sent += 1
            time.sleep(0.1)

    time.sleep(2)
    run(2), run(2), run(20), run(20), run(0)  # The first start has two prompt heartbeats.
    need(not lab.refused() and not lab.verdicts(), "there was a gap before the restart")
    if not CONTROL:
        relay.terminate()
        lab.command(*words, wait=False)
    run(20), run(20), run(10)
    seen = [f"{kind(v)} {v.get('cause')}" for v in lab.verdicts()]
    return not seen and not lab.refused(), (
        f"of {sent} records, {lab.refused()} were refused as late; verdicts: {sorted(set(seen))}"
    )


main(test)
