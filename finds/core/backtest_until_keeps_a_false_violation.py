#!/usr/bin/env python3
"""A backtest allows for the logged gaps, and gives no violation that was withdrawn.

An order is settled in time, but the post comes too late. The cluster withdraws its violation.
A backtest `--until` a time between the deadline and that post's arrival must not call the order
a violation. `control` has no `--until`.
"""

import json
import time
from datetime import datetime, timezone

from rig import CONTROL, run, wait_for

RULES = """
event opened(order: key)
event settled(order: key)
event note(id: key, text: text)
rule notes per id { state start { on note if text == "" fail "empty" } }
rule orders per order { expect opened followed by settled within 2s }
"""
PATH = "/v1/events?max_delay_ms=1000&types=opened,settled"


def steps(cluster):
    def post(event, at):
        return cluster.call("POST", PATH, json.dumps({"event": event, "time": at, "order": "o"}))[0]

    cluster.command("retention", "--keep-events", "1h").check_returncode()
    cluster.apply(RULES)
    cluster.must("POST", PATH, "")
    time.sleep(8)
    opened = time.time_ns()
    if post("opened", opened) != 200:
        raise RuntimeError("a prompt post was refused")
    time.sleep(8)
    for turn in range(12):  # other traffic, since a backtest reads 1 MiB ahead
        cluster.post(*({"event": "note", "id": n, "text": f"{turn:1000}"} for n in range(300)))
        time.sleep(0.3)
    if post("settled", opened + 10**9) != 422:
        raise RuntimeError("the post was not late")
    wait_for(lambda: any("withdraws" in v for v in cluster.verdicts()), 30, "the withdrawal")
    time.sleep(5)
    (rules := cluster.folder / "main.rules").write_text(RULES)
    until = datetime.fromtimestamp(opened / 1e9 + 5, timezone.utc).isoformat()
    words = [] if CONTROL else ["--until", until]
    result = cluster.command("rules", "backtest", rules, "--json", *words)
    if result.returncode > 1:
        raise RuntimeError(result.stderr)
    verdicts = [json.loads(line) for line in result.stdout.splitlines()]
    withdrawn = {v.get("withdraws") for v in verdicts}
    standing = [v for v in verdicts if v["verdict"] == "violation" and v["id"] not in withdrawn]
    seen = f"{len(standing)} violations stand, exit {result.returncode}: {result.stderr.strip()}"
    return not standing, seen


run(steps, options=["--lanes", "1"])
