#!/usr/bin/env python3
"""While a producer sends its heartbeats, rules go on and there is no gap.

  wrapped  With --events-in, the heartbeats are laid out like the events, as the command's own
           warning demands.
  grown    The topic of heartbeats gets another partition, and the producer's key now maps to that.
With `control`, the heartbeats are not wrapped, and stay in their partition.
"""

import threading
import time

from lab import CASE, CONTROL, ending, main, now_ms

RULES = (
    "event hold(h: key) event capture(h: key) rule settled per h { expect hold followed by "
    "capture within 1s }"
)
WRAPPED = CASE != "grown"


def test(lab):
    kafka = lab.up(RULES, {"shop": 1, "beats": 1})
    relay = lab.command(
        "kafka", "shop", "--heartbeats=beats:outbox", "--max-delay=1s", *["--events-in=e"][:WRAPPED]
    )
    if relay.poll() == 2:
        return True, ending(relay)
    partition = [0]

    def beat():
        for _ in range(900):
            one = {"event": "heartbeat", "time": now_ms()}
            kafka.send(
                "beats",
                ("outbox", {"e": one} if WRAPPED and not CONTROL else one),
                partition=partition[0],
            )
            time.sleep(0.1)

    threading.Thread(target=beat, daemon=True).start()
    time.sleep(3)
    if not WRAPPED:
        kafka.grow("beats", 2)
        partition[0] = 0 if CONTROL else 1
    hold = {"event": "hold", "time": now_ms(), "h": "h1"}
    kafka.send("shop", {"e": hold} if WRAPPED else hold)
    seen = lab.settle(["violation settled h1"], 40)
    return seen == [
        "violation settled h1"
    ], f"wanted the violation of h1, got {seen}; {ending(relay)}"


main(test)
