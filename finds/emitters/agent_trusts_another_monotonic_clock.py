#!/usr/bin/env python3
"""No wrong clock makes a false violation, and events that wait keep their times.

A Python service runs in a time namespace whose monotonic clock is an hour ahead of (or, with
`behind`, five minutes behind) its agent's, as in a container that was restored from a checkpoint.
It ships each order 0.3 s after it was paid. The agent is paused for 4 s.

control: the time namespace has no shift.
"""

import os
import signal
import sys
import time

from rig import CASE, CONTROL, run, standing

RULES = """
event paid(order: key)
event shipped(order: key)
rule ships per order { expect paid followed by shipped within 2s }
"""

APP = """
import time
from slicewatch import Emitter
emitter = Emitter("shop", ["paid", "shipped"])
print("watched" if emitter.wait_until_watched(20) else "refused", "ready")
input()
emitter.emit("paid", {"order": "in-time"})
time.sleep(0.7)
print("paid")
input()
emitter.emit("shipped", {"order": "in-time"})
emitter.emit("paid", {"order": "too-late"})
time.sleep(3)
emitter.emit("shipped", {"order": "too-late"})
print("shipped")
time.sleep(600)
"""


def test(rig):
    rig.up(RULES)
    agent = rig.agent()
    shift = 0 if CONTROL else -min(300, int(time.monotonic()) - 1) if CASE == "behind" else 3600
    app = rig.start(
        "unshare", "--time", f"--monotonic={shift}", "--fork", sys.executable, "-u", "-c", APP
    )
    if "refused ready" in rig.await_output(app, " ready"):
        return True, "the source was not let in"
    rig.tell(app)
    rig.await_output(app, "paid\n")
    os.kill(agent.pid, signal.SIGSTOP)
    rig.tell(app)
    rig.await_output(app, "shipped\n")
    time.sleep(1)
    os.kill(agent.pid, signal.SIGCONT)
    time.sleep(8)
    verdicts = rig.verdicts()
    blamed = [v["binding"]["order"] for v in standing(verdicts)]
    doubts = [v for v in verdicts if v["verdict"] != "violation"]
    is_right = "in-time" not in blamed and ("too-late" in blamed or bool(doubts))
    return (
        is_right,
        f"violations for {blamed}, where only 'too-late' broke the rule; {len(doubts)} "
        "inconclusive",
    )


run(test)
