#!/usr/bin/env python3
"""Under `agent --all-users`, a user can touch only the spools of its own ID.

Two users have a Python emitter each. The first makes `watched`, in its own spool, a symbolic
link to the second user's `0.log`, which it can neither read nor write. The agent, as root,
follows the link and empties that log. All files are in the script's own folder.

control: there is no link.
"""

import os
import signal
import time

from rig import CONTROL, run

RULES = """
event paid(order: key)
event shipped(order: key)
event viewed(page: key)
rule ships per order { expect paid followed by shipped within 10s }
rule few_views per page { expect viewed at most 5 times in any 1s }
"""

BECOME = """
import glob, os, sys, time, encodings.ascii
from slicewatch import Emitter
os.setgroups([]); os.setgid(int(sys.argv[1])); os.setuid(int(sys.argv[1]))
"""

SHOP = (
    BECOME
    + """
shop = Emitter("shop", ["paid", "shipped"])
assert shop.wait_until_watched(20)
print("watched")
input()
print("paid", [shop.emit("paid", {"order": f"o{n}"}) for n in range(10)])
time.sleep(600)
"""
)

OTHER = (
    BECOME
    + """
other = Emitter("other", ["viewed"])
folders = {os.stat(f).st_uid: f for f in glob.glob(os.environ["SLICEWATCH_SPOOL_DIR"] + "/clients/*/")}
if sys.argv[2] == "False":
    os.symlink(folders[7001] + "0.log", folders[7002] + "watched")
print("ready")
time.sleep(600)
"""  # noqa: E501
)


def test(rig):
    rig.up(RULES)
    rig.shm.chmod(0o755)
    agent = rig.agent("--all-users", "--spool-dir", rig.spools)
    shop = rig.python(SHOP, 7001)
    rig.await_output(shop, "watched")
    log = next(rig.spools.glob("clients/*/0.log"))
    rig.tell(shop)
    rig.await_output(shop, "paid")
    before = log.stat().st_size
    os.kill(agent.pid, signal.SIGSTOP)  # So that the link is there when the agent first looks.
    rig.await_output(rig.python(OTHER, 7002, CONTROL), "ready")
    os.kill(agent.pid, signal.SIGCONT)
    time.sleep(3)
    after = log.stat().st_size
    return (
        after == before,
        f"user 7001's log had {before} bytes, and {after} once the agent had served user 7002",
    )


run(test)
