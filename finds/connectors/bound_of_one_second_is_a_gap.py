#!/usr/bin/env python3
"""Promised: any --time-error that is allowed works, and only a bound over 1 s is a gap.

The nodes' wall clocks are 5 ms from cluster time. Ten holds are never captured, and each must be a
violation.
  mariadb: they are Debezium's changes with whole seconds. `control` has Postgres's.
  option:  they are plain records, with --time-error 1s, or else the most that its refusal names.
           `control` has 900ms.
"""

import os
import re
import subprocess
import time

from hosts import Host
from lab import CASE, CONTROL, eventually, main, now_ms, short

RULES = """event hold(id: key from "after.id") event capture(id: key from "after.id")
rule captured per id { expect hold followed by capture within 5s }"""


def test(lab):
    host = Host(lab.folder)
    os.environ.update(host.env)
    kafka = lab.up(RULES, {"holds": 1})
    host.set_wall(0.005)
    error = "--time-error=" + ("900ms" if CONTROL else "1s")
    if CASE == "option" and not CONTROL:
        refusal = subprocess.run(
            ["timeout", "20", "./slicewatch", "kafka", "none", "--max-delay=4s", error,
             "--bootstrap-server", lab.brokers], capture_output=True, text=True)
        if most := re.search(r"--time-error is from 0 to (\w+)", refusal.stderr):
            error = "--time-error=" + most[1]
    changes = ["--debezium", "--assume=no-xa,no-cascades,quick-commits"]
    changes += [] if CONTROL else ["--whole-seconds"]
    lab.command("kafka", "holds", "--max-delay=4s", *(changes if CASE == "mariadb" else [error]))
    time.sleep(6)
    for n in range(10):
        source = {"connector": "postgresql" if CONTROL else "mariadb", "name": "shop",
                  "table": "hold", "pos": n, "ts_ms": now_ms() // 1000 * 1000}
        kafka.send("holds", {"event": "hold", "op": "c", "after": {"id": n}, "source": source})
        time.sleep(1)
    eventually(lambda: len({str(v["binding"]) for v in lab.verdicts() if v["binding"]}) == 10, 30)
    time.sleep(3)
    verdicts = lab.verdicts()
    print(*[v["reason"] for v in verdicts if "reason" in v][:1])
    got = list(map(short, verdicts))
    return sorted(got) == [f"violation captured {n}" for n in range(10)], got


main(test)
