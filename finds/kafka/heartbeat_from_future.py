#!/usr/bin/env python3
"""Rules wait for a producer that is down, whatever its clock did before.

The producer's clock is an hour ahead for 3 s, in which it has no events. Its heartbeats, and so
their Kafka timestamps, have that time. The clock is put right. Later the producer is down for 8
s, with a capture that it has yet to send. With `control`, its clock is never wrong.
"""

import time

from lab import CONTROL, ending, main, now_ms

RULES = (
    "event hold(h: key) event capture(h: key) rule settled per h { expect hold followed by "
    "capture within 3s }"
)


def test(lab):
    kafka = lab.up(RULES, {"shop": 1, "beats": 1})
    relay = lab.command("kafka", "shop", "--heartbeats=beats", "--max-delay=1s")

    def beat(seconds, ahead=0):
        for _ in range(seconds * 10):
            kafka.write(
                "beats",
                kafka.batch([{"event": "heartbeat", "time": now_ms() + ahead}], now_ms() + ahead),
            )
            time.sleep(0.1)

    beat(2)
    beat(3, 0 if CONTROL else 3_600_000)
    beat(5)
    start = now_ms()
    kafka.send("shop", *[{"event": "hold", "time": start, "h": h} for h in ["good", "bad"]])
    time.sleep(8)
    kafka.send("shop", {"event": "capture", "time": start + 1000, "h": "good"})
    beat(8)
    seen = lab.settle(["violation settled bad"])
    return seen == [
        "violation settled bad"
    ], f"wanted only the violation of 'bad', got {seen}; {ending(relay)}"


main(test)
