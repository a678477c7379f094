#!/usr/bin/env python3
"""Promised: an emitter that sends an event under its old name "is a gap for the new name until it
stops", and no dismissal covers the future.

`capture` is renamed, and then an emitter of the old version starts. It captures every hold.

dismiss  The operator runs `gaps dismiss --all`. Only holds from 3 s afterwards are counted.
retire   The operator runs `sources retire app`, as the gap's verdict advises.
With `control` the operator does nothing.
"""

import itertools
import os
import sys
import threading
import time

from rig import CONTROL, Cluster, background, case, finish, key, need, say, show, violations

sys.path.insert(0, "clients/python")
from slicewatch import Emitter  # noqa: E402

RULES = """event hold(id: key)
event %s(id: key)
rule paid per id { expect hold followed by %s within 300ms }"""
DISMISS = case("dismiss", "retire") == "dismiss"
stop, times = threading.Event(), {}


def work():
    for n in itertools.takewhile(lambda _: not stop.wait(0.02), itertools.count()):
        times[f"h{n}"] = time.time()
        app.emit("hold", {"id": f"h{n}"})
        app.emit("capture", {"id": f"h{n}"})


with Cluster(RULES % ("capture", "capture")) as cluster:
    cluster.apply(RULES % ('captured from "capture"', "captured"))
    os.environ.update(cluster.env)
    app = Emitter("app", events=["hold", "capture"], cluster=cluster.env["SLICEWATCH_CLUSTER"])
    need(app.wait_until_watched(20), "the emitter is not watched")
    worker = background(work)
    time.sleep(4)
    since = 0
    if DISMISS and not CONTROL:
        say(cluster.run("gaps", "dismiss", "--all").stdout)
        since = time.time() + 3
    for _ in range(0 if DISMISS or CONTROL else 5):
        say(cluster.run("sources", "retire", "app").stdout)
        time.sleep(2.3)
    time.sleep(10)
    stop.set()
    worker.join()
    app.close()
    time.sleep(4)
    verdicts = cluster.verdicts()
need(any(v.get("suspect") for v in verdicts), "no hold timed out")
false = [v for v in violations(verdicts) if times[key(v)] > since]
show(false, 3)
finish(false, f"{len(false)} false violations for {len(times)} captured holds")
