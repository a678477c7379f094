#!/usr/bin/env python3
"""Promised: an event for which Python's emit returns false is a gap.

An application limits its work with SIGALRM, whose handler raises TimeoutError. Whenever it sees
that exception, it emits the capture again. So every hold is captured. With `control` the handler
raises an exception of its own.
"""

from rig import CONTROL, eventually, run, short, standing

RULES = """event hold(id: key) event capture(id: key)
rule captured per id { expect hold followed by capture within 3s }"""
APP = """
import signal, sys, time
from slicewatch import Emitter
class Own(BaseException): pass
Limit = Own if sys.argv[1] == "True" else TimeoutError
def ring(*_): raise Limit()
signal.signal(signal.SIGALRM, ring)
emitter = Emitter("shop", ["hold", "capture"])
assert emitter.wait_until_watched(20)
for n in range(300):
    emitter.emit("hold", {"id": n})
    kept = None
    try:
        signal.setitimer(signal.ITIMER_REAL, (1 + n) / 1e6)
        kept = emitter.emit("capture", {"id": n})
        signal.setitimer(signal.ITIMER_REAL, 0)
    except Limit:
        kept = emitter.emit("capture", {"id": n})
    if not kept and "spool" in emitter.stats().problem:
        break
    time.sleep(0.01 if kept else 5)
time.sleep(5)
emitter.emit("hold", {"id": "planted"})
print("ended", n, emitter.stats())
input()
"""


def test(rig):
    rig.up(RULES)
    rig.agent()
    print(rig.await_output(rig.python(APP, CONTROL), "ended", 150))
    assert eventually(lambda: "planted" in str(short(rig.verdicts())), 40), "no planted failure"
    false = [v for v in short(standing(rig.verdicts())) if "planted" not in v]
    return not false, short(rig.verdicts())


run(test)
