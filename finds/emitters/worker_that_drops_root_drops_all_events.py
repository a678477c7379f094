#!/usr/bin/env python3
"""A forked child is a source, and `agent --all-users` serves every user.

A Python server makes its emitter as root and forks a worker, which changes to another user, as
`gunicorn --preload --user` does. The worker emits 3 MB at a leisurely pace, with a healthy agent
and cluster. After its first MiB every event is dropped, for ever, because "its buffer is full".

control: the worker stays root.
"""

import re

from rig import CONTROL, run

RULES = """
event viewed(page: key)
rule few_views per page { expect viewed at most 5 times in any 1s }
"""

APP = """
import os, sys, time
from slicewatch import Emitter
emitter = Emitter("web", ["viewed"])
assert emitter.wait_until_watched(20)
if os.fork() == 0:
    if sys.argv[1] == "False":
        os.setgroups([]); os.setgid(7001); os.setuid(7001)
    print("the worker is watched:", emitter.wait_until_watched(5))
    for n in range(3000):
        emitter.emit("viewed", {"page": f"p{n}", "agent": "x" * 1000})
        time.sleep(0.003)
    print(emitter.stats(), "done")
time.sleep(600)
"""


def test(rig):
    rig.up(RULES)
    rig.shm.chmod(0o755)
    rig.agent("--all-users", "--spool-dir", rig.spools)
    output = rig.await_output(rig.python(APP, CONTROL), "done")
    print(output.strip())
    dropped = int(re.search(r"dropped=(\d+)", output)[1])
    return (
        not dropped,
        f"the worker dropped {dropped} of 3000 events, with a buffer of 32 MiB and no fault",
    )


run(test)
