#!/usr/bin/env python3
"""`node drain` returns only when the node holds nothing, and a backtest says what it could not
read.

Two nodes are replaced, one at a time: join, drain, wait until nothing is waited for, delete the
folder.
Control: only one is replaced.
"""

import shutil
import signal
import time

from rig import CONTROL, PORT, cluster, need, run, say, text_of


def main():
    with cluster() as c:
        c.must("retention", "--keep-events", "48h")
        c.apply('event bad(id: key)\nrule sound per id { state start { on bad fail "bad" } }')
        time.sleep(4)
        since = text_of(c.now_ns())
        for n in range(30):
            c.send({"event": "bad", "id": f"b{n}", "source": f"s{n}"}, node=n % 3)
        time.sleep(2)
        need(len(c.backtest("--since", since)[1]) == 30, "the events were not kept at first")
        for old in range(1 if CONTROL else 2):
            c.join(3 + old)
            c.settle()
            node = next(
                each["id"]
                for each in c.status()["nodes"]
                if each["endpoint"].endswith(str(PORT + old))
            )
            drained = c.cli("node", "drain", node)
            say(drained.returncode, drained.stdout, drained.stderr)
            if drained.returncode == 2:
                return True, "the drain was refused: " + drained.stderr
            need(drained.returncode == 0, "the drain did not end")
            c.kill(old, signal.SIGTERM)
            shutil.rmtree(c.folder / f"node-{old}")
            c.settle()
        time.sleep(4)
        done, found = c.backtest("--since", since)
        return (
            len(found) == 30,
            f"a backtest finds {len(found)} of 30 violations, and exits with "
            f"{done.returncode}: {done.stderr}",
        )


run(main)
