#!/usr/bin/env python3
"""`agent --all-users`, as root, serves every user's spools.

first    After a boot, an application is up before the agent, and so makes the spool folder in
         shared memory. With `control` the agent is first.
deleted  The spool folder is deleted, and the emitter must go on as a new source. With `control`
         the agent is then restarted.
"""

import shutil
import time

from rig import CASE, CONTROL, eventually, run, short

RULES = """
event paid(order: key)
event shipped(order: key)
rule ships per order { expect paid followed by shipped within 3s }
"""
SHIPPER = """
import os, sys, encodings.ascii
from slicewatch import Emitter
os.setgroups([]); os.setgid(7001); os.setuid(7001)
emitter = Emitter("shipper", ["shipped"])
print("started")
for line in sys.stdin:
    print("emitted", emitter.emit("shipped", {"order": line.strip()}), emitter.stats())
"""


def test(rig):
    rig.up(RULES)
    payer = rig.app("python", "direct", "paid", SLICEWATCH_SPOOL_DIR=str(rig.shm / "other"))
    rig.shm.chmod(0o755 if CASE == "deleted" else 0o1777)
    options = ("--all-users", "--spool-dir", rig.spools)
    agent = rig.agent(*options) if CONTROL or CASE == "deleted" else None
    shipper = rig.python(SHIPPER)
    rig.await_output(shipper, "started")
    agent = agent or rig.start("./slicewatch", "agent", *options)
    eventually(lambda: "serving" in agent.output() or agent.poll() is not None)
    time.sleep(2)
    if CASE == "deleted":
        shutil.rmtree(rig.spools, ignore_errors=True)
        time.sleep(1)
        if CONTROL:
            agent.kill()
            rig.agent(*options)
        time.sleep(5)
        rig.tell(shipper, "any")
        said = rig.await_output(shipper, "emitted")
        return "emitted True" in said, repr(said[-400:])
    rig.tell(payer, "paid good\npaid bad")
    time.sleep(1)
    rig.tell(shipper, "good")
    time.sleep(8)
    seen = short(rig.verdicts())
    return seen == ["violation bad"], f"{seen}; agent: {agent.poll()} {agent.output()[-300:]!r}"


run(test)
