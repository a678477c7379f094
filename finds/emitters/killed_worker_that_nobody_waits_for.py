#!/usr/bin/env python3
"""Without an agent, a parent's emitter sends what its killed worker left.

A parent ends a `multiprocessing` worker with `kill()`, and goes on without `join()`. The worker's
last event breaks a rule, and so does one of the parent's afterwards. The parent closes after 15 s.

control: the parent calls `join()`.
"""

import time

from rig import CONTROL, run

RULES = """
event tick(who: key, last: bool)
rule ends per who { state start { on tick if last fail "ended" } }
"""

APP = """
import multiprocessing, os, signal, sys, time
import slicewatch
emitter = slicewatch.Emitter("app", ["tick"], cluster=os.environ["SLICEWATCH_CLUSTER"])
assert emitter.wait_until_watched(20)
forks = multiprocessing.get_context("fork")
done = forks.Event()
def work():
    assert emitter.wait_until_watched(20)
    for n in range(5000):
        assert emitter.emit("tick", {"who": "worker", "last": n == 4999})
    done.set()
    signal.pause()
worker = forks.Process(target=work)
worker.start()
assert done.wait(40)
worker.kill()
if sys.argv[1] == "True":
    worker.join()
time.sleep(1)
emitter.emit("tick", {"who": "parent", "last": True})
time.sleep(15)
print("closed:", emitter.close(20))
"""


def test(rig):
    rig.up(RULES)
    print(rig.await_output(rig.python(APP, CONTROL), "closed:", 120))
    time.sleep(4)
    print(rig.command("sources"))
    found = sorted(v["binding"]["who"] for v in rig.verdicts() if v["verdict"] == "violation")
    return found == ["parent", "worker"], f"after 20 s, violations for: {found}"


run(test)
