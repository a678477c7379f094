#!/usr/bin/env python3
"""`problem` says what keeps events from the cluster, and `close()` is false if it is down.

Two of three nodes are dead for 15 s, so nothing is accepted. The third still tells the agent the
time. Python's `stats().problem` stays empty, nothing is logged, and `close()` is true.

control: all three nodes are dead.
"""

from rig import CONTROL, run

RULES = """
event viewed(page: key)
rule few_views per page { expect viewed at most 5 times in any 1s }
"""

APP = """
import time
from slicewatch import Emitter
emitter = Emitter("web", ["viewed"])
assert emitter.wait_until_watched(20)
print("watched")
input()
for n in range(15):
    emitter.emit("viewed", {"page": n})
    time.sleep(1)
print(f"problem={emitter.stats().problem[:30]!r}, close()={emitter.close()}")
"""


def test(rig):
    rig.up(RULES)
    rig.agent()
    app = rig.python(APP)
    rig.await_output(app, "watched")
    for index in range(0 if CONTROL else 1, 3):
        rig.nodes[index].kill()
    rig.tell(app)
    said = next(
        line for line in rig.await_output(app, "close()=").splitlines() if "close()=" in line
    )
    return "problem=''" not in said, f"after 15 s in which nothing could be accepted, {said}"


run(test)
