#!/usr/bin/env python3
"""Fields that no rule declares are ignored, and harm nothing.

A Python service ships an order in time, and gives the carrier's whole record as the fields. That
has a member "@time" with an old date. The node takes it for the event's time.

control: the member is called "@timestamp".
"""

import time

from rig import CONTROL, run, standing

RULES = """
event paid(order: key)
event shipped(order: key)
rule ships per order { expect paid followed by shipped within 4s }
"""

APP = """
import sys, time
from slicewatch import Emitter
emitter = Emitter("shop", ["paid", "shipped"])
assert emitter.wait_until_watched(20)
emitter.emit("paid", {"order": "o1"})
time.sleep(2)
print(emitter.emit("shipped", {"order": "o1", sys.argv[1]: "2020-01-01T00:00:00Z"}), "done")
"""


def test(rig):
    rig.up(RULES)
    rig.agent()
    rig.await_output(rig.python(APP, "@timestamp" if CONTROL else "@time"), " done")
    time.sleep(6)
    verdicts = rig.verdicts()
    causes = sorted({gap["cause"] for v in verdicts for gap in v.get("gaps", [])})
    return (
        not verdicts,
        f"a clean trace gave {len(standing(verdicts))} violations among {len(verdicts)} "
        f"verdicts, with gaps {causes}",
    )


run(test)
