#!/usr/bin/env python3
"""A drop is a gap, so its absence causes no false violation that stands.

A Python service starts while its host's agent is down, and its buffer overflows. The agent then
starts. Every order was shipped in time, but the `shipped` events were dropped. The gap must reach
back to the first drop, and so withdraw the timeouts that were reported meanwhile.

fork:    the service is watched, its agent is killed, and it then forks the worker that
         overflows. Its
         silence holds the timeouts back, until the next agent wrongly shows that gap to be empty.
control: the service has stopped emitting 3 s before the agent starts.
"""

import time

from rig import CASE, CONTROL, run, standing, violations

RULES = """
event paid(order: key)
event shipped(order: key)
event viewed(page: key)
rule ships per order { expect paid followed by shipped within 2s }
rule few_views per page { expect viewed at most 5 times in any 1s }
"""

APP = """
import os, select, sys, time
from slicewatch import Emitter
depot = Emitter("depot", ["shipped", "viewed"], buffer_bytes=2 << 20)
if sys.argv[1] == "fork":
    assert depot.wait_until_watched(20)
    print("watched")
    input()
    if os.fork():
        time.sleep(600)
shop = Emitter("shop", ["paid"], cluster=os.environ["SLICEWATCH_CLUSTER"])  # Stands for another host.
assert shop.wait_until_watched(20)
n = 0
while depot.emit("viewed", {"page": f"p{n}", "agent": "x" * 4000}):
    n += 1
for order in range(10):
    shop.emit("paid", {"order": f"o{order}"})
    time.sleep(0.3)
    assert not depot.emit("shipped", {"order": f"o{order}"})
print("shipped")
while not select.select([sys.stdin], [], [], 0.05)[0]:
    n += 1
    depot.emit("viewed", {"page": f"p{n}"})
input()
time.sleep(600)
"""  # noqa: E501


def test(rig):
    rig.up(RULES, "--source-wait", "5s")
    first = rig.agent() if CASE == "fork" else None
    app = rig.python(APP, CASE)
    if first:
        rig.await_output(app, "watched")
        first.kill()
        first.wait()
        rig.tell(app)
    rig.await_output(app, "shipped\n")
    time.sleep(4)
    if CONTROL:
        rig.tell(app)
    time.sleep(3)
    rig.agent()
    time.sleep(20)
    verdicts = rig.verdicts()
    for verdict in verdicts:
        if verdict["rule"] == "ships" and not verdict["binding"]:
            print("gap:", verdict["reason"])
    for verdict in violations(verdicts)[:1]:
        print("first timeout:", verdict["time"])
    left = standing(verdicts)
    return not left, (
        f"10 orders were shipped in time; {len(violations(verdicts))} violations were"
        f" reported, and {len(left)} still stand 20 s after the agent told of the drops"
    )


run(test)
