#!/usr/bin/env python3
"""When an application exits, the agent closes its source and deletes its files.

The spool folder's path has 76 bytes, which docs/clients.md allows. The agent never sees the exit.

control: the path has 75 bytes.
"""

from rig import CONTROL, eventually, run

RULES = """
event viewed(page: key)
rule few_views per page { expect viewed at most 5 times in any 1s }
"""

APP = """
from slicewatch import Emitter
try:
    print("watched" if Emitter("job", ["viewed"]).wait_until_watched(20) else "not", "done")
except ValueError:
    print("refused", "done")
"""


def test(rig):
    rig.up(RULES)
    rig.env["SLICEWATCH_SPOOL_DIR"] = str(rig.spools).ljust(75 if CONTROL else 76, "s")
    rig.agent()
    if "refused" in rig.await_output(rig.python(APP), " done"):
        return True, "the emitter refused the path"
    is_closed = eventually(lambda: "job " not in rig.command("sources"), 10)
    return (
        is_closed,
        f"10 s after the process's exit its source is {'closed' if is_closed else 'still open'}",
    )


run(test)
