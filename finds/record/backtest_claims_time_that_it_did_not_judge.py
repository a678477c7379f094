#!/usr/bin/env python3
"""A backtest of the rules in force gives the stored violations, and exits with 1 for one.

A post states `max_delay_ms=8000`, and its event breaks a rule. Once `alerts` lists the
violation, a backtest is run. It must give the violation, or exit with 3, or say that it stopped
short of that time. `control` states 100 ms.
"""

import re
import time

from rig import CONTROL, run, wait_for


def steps(cluster):
    query = f"max_delay_ms={100 if CONTROL else 8000}"
    cluster.command("retention", "--keep-events", "1h").check_returncode()
    cluster.apply(
        'event alarm(name: key)\nrule loud per name { state start { on alarm fail "alarm" } }'
    )
    cluster.must("POST", f"/v1/events?{query}&types=alarm", "")
    time.sleep(12)
    began = time.time()
    cluster.post({"event": "alarm", "time": time.time_ns(), "name": "a"}, query=query)
    stored = wait_for(
        lambda: [v for v in cluster.verdicts() if v["verdict"] == "violation"], 30, "the violation"
    )
    time.sleep(max(0, began + 2 - time.time()))
    result = cluster.command("rules", "backtest", "--fresh", "--json")
    ends = re.findall(r"(?:to|as far as) (\d{4}\S+Z)", result.stderr)
    right = result.returncode in (1, 3) or any(end < stored[0]["time"] for end in ends)
    said = result.stderr.strip().splitlines()[-1]
    return (
        right,
        f"a violation is stored at {stored[0]['time']}. The backtest exits with "
        f"{result.returncode}: {said}",
    )


run(steps)
