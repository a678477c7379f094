#!/usr/bin/env python3
"""An emitter whose spool is damaged goes on, and what it loses is a gap.

A cleaner deletes what has not been modified lately, as `find DIR ! -type d -mtime +7 -delete`
does. That spares only the log that is being written. With `files` it takes regular files only,
and with `socket` the socket only. The agent is then restarted.

control: no cleaner runs.
"""

import subprocess
import time

from rig import CASE, CONTROL, run, short

RULES = """
event paid(order: key)
event shipped(order: key)
rule ships per order { expect paid followed by shipped within 3s }
rule heard per order { state start { on shipped if order == "last" fail "it was heard" } }
"""


def test(rig):
    rig.up(RULES, "--source-wait", "10s")
    agent = rig.agent()
    payer = rig.app("python", "direct", "paid")
    shipper = rig.app("python", "agent", "shipped")
    time.sleep(5)
    rig.tell(shipper, "shipped first")
    time.sleep(0.5)
    kinds = {"": ["!", "-type", "d"], "files": ["-type", "f"], "socket": ["-type", "s"]}[CASE]
    if not CONTROL:
        subprocess.run(
            [
                "find",
                rig.spools / "clients",
                *kinds,
                "!",
                "-newermt",
                "3 seconds ago",
                "-printf",
                "deleted %f\n",
                "-delete",
            ],
            check=True,
        )
    agent.kill()
    agent = rig.agent()
    time.sleep(3)
    rig.tell(payer, "paid good")
    time.sleep(1)
    rig.tell(shipper, "shipped good")
    time.sleep(12)
    rig.tell(shipper, "shipped last")
    time.sleep(8)
    seen = short(rig.verdicts())
    print(agent.output()[-400:])
    is_right = "violation good" not in seen and "violation last" in seen
    return is_right, f"{seen}; {shipper.output()[-400:]!r}"


run(test)
