#!/usr/bin/env python3
"""A full volume is a gap, never an error in the application.

The agent is away, and one service's backlog fills the spool volume. A second Python service (or,
with `node`, a Node one) then starts. Its `Emitter(...)` must not throw, as Java's does not.

control: the volume has room.
"""

import subprocess

from rig import CASE, CONTROL, run

FIRST = """
import time
from slicewatch import Emitter
emitter = Emitter("busy", ["viewed"])
while emitter.emit("viewed", {"page": "p", "agent": "x" * 1000}):
    pass
print("full")
time.sleep(600)
"""

PYTHON = """
from slicewatch import Emitter
Emitter("shop", ["paid"]).emit("paid", {"order": "o1"})
print("it serves")
"""

NODE = """
const { Emitter } = require(process.env.CLIENT_JS);
new Emitter('shop', { events: ['paid'] }).emit('paid', { order: 'o1' });
console.log('it', 'serves');
"""


def test(rig):
    rig.spools.mkdir()
    size = "size=64m" if CONTROL else "size=16m"
    subprocess.run(["mount", "-t", "tmpfs", "-o", size, "spools", rig.spools], check=True)
    try:
        rig.await_output(rig.python(FIRST), "full\n")
        app = rig.start("node", "-e", NODE) if CASE == "node" else rig.python(PYTHON)
        status = app.wait(30)
    finally:
        subprocess.run(["umount", "--lazy", rig.spools], check=True)
    errors = [line for line in app.output().splitlines() if "Error:" in line]
    return status == 0, f"the second service ended with status {status} {' '.join(errors[-1:])}"


run(test)
