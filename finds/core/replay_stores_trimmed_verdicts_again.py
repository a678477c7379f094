#!/usr/bin/env python3
"""A cursor gives each verdict once, after any fault.

A reader follows verdicts that soon expire, so the log's start is trimmed. All nodes then
restart, and the shards replay. The reader must get no verdict again. `control` has no restart.
"""

import collections
import json
import time
import urllib.request

from rig import CONTROL, PORT, run

RULES = """
event alarm(name: key, text: text)
rule loud per name { state start { on alarm fail f"{text}" } }
"""
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def steps(cluster):
    seen, cursor = collections.Counter(), 0

    def read():
        nonlocal cursor
        while True:
            with OPENER.open(f"http://127.0.0.1:{PORT}/v1/verdicts?from={cursor}") as page:
                seen.update(json.loads(line)["id"] for line in page)
                cursor = int(page.headers["Slicewatch-Next"])
                if cursor >= int(page.headers["Slicewatch-End"]):
                    return

    cluster.command("retention", "--keep-verdicts", "5s").check_returncode()
    cluster.apply(RULES)
    for n in range(20):
        cluster.post({"event": "alarm", "name": f"a{n}", "text": "x"})
        time.sleep(1)
        read()
    if not CONTROL:
        cluster.kill(0, 1, 2)
        for n in range(3):
            cluster.start(n)
    for _ in range(25):
        time.sleep(1)
        try:
            read()
        except OSError:
            pass
    again = seen.total() - len(seen)
    return not again, f"the reader got {len(seen)} verdicts, and {again} of them again"


run(steps)
