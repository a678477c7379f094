#!/usr/bin/env python3
"""Promised: a suspended host causes no false violation, also if the agent was down.

The agent is down while its application emits a backlog, which ends with a timely capture of another
host's hold. The host is then suspended for 4 s. The next agent is killed as it starts on the
backlog, and a third sends it. With `control` the second one lives.
"""

import os
import signal
import time

from hosts import Host
from rig import CONTROL, eventually, run, short, standing

RULES = """event hold(order: key) event capture(order: key)
rule captured per order { expect hold followed by capture within 2s }"""
APP = """
from slicewatch import Emitter
emitter = Emitter("shop", ["capture"])
print("started", emitter.wait_until_watched(20))
input()
for n in range(100_000):
    assert emitter.emit("capture", {"order": n})
print("written")
print("captured", emitter.emit("capture", {"order": input()}))
input()
"""


def test(rig):
    rig.up(RULES)
    host = Host(rig.folder)
    agent, app = rig.agent(**host.env), rig.python(APP, **host.env)
    other = rig.app("python", "direct", "hold")
    rig.await_output(app, "started True")
    os.killpg(agent.pid, signal.SIGKILL)
    rig.tell(app), rig.await_output(app, "written")
    start = time.monotonic()
    rig.tell(other, "hold o1")
    time.sleep(0.5)
    rig.tell(app, "o1"), rig.await_output(app, "captured True")
    assert time.monotonic() - start < 1.5, "the capture was too slow"
    host.suspend([app], 4)
    agent = rig.agent(**host.env)
    if not CONTROL:
        os.killpg(agent.pid, signal.SIGKILL)
        rig.agent(**host.env)
    time.sleep(3)
    rig.tell(other, "hold planted")
    assert eventually(lambda: "planted" in str(short(rig.verdicts())), 60), "no planted failure"
    verdicts = rig.verdicts()
    return "violation o1" not in short(standing(verdicts)), short(verdicts)[:9]


run(test)
