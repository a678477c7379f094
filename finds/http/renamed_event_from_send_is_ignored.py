#!/usr/bin/env python3
"""Promised: a renamed event that keeps its `from` stops no source.

`send` plays a file in which each charge has its receipt. Meanwhile `event receipt(...)` becomes
`event receipt_sent from "receipt"(...)`. `check` finds no violation in the file under either
text, so the cluster must find none. With `control` the edit changes the rule just as much, and
renames nothing.
"""

import json
import subprocess
import time

from rig import CONTROL, Cluster, finish, say, show, violations, withdrawn

RULES = (
    "event charge(order: new key)\nevent receipt(order: key)\nrule receipted per order { "
    "expect charge followed by receipt within 2s }"
)
RENAMED = RULES.replace("event receipt", 'event receipt_sent from "receipt"').replace(
    "by receipt", "by receipt_sent"
)
with Cluster(RULES) as cluster:
    events = [
        {
            "event": ("charge", "receipt")[n % 2],
            "time": 1799056800000 + 500 * n,
            "order": f"o{n // 2}",
        }
        for n in range(60)
    ]
    (cluster.folder / "trace").write_text("".join(json.dumps(event) + "\n" for event in events))
    send = cluster.spawn(
        "./slicewatch", "send", cluster.folder / "trace", "--live", stdout=subprocess.PIPE
    )
    time.sleep(10)
    edit = cluster.try_apply(RULES.replace("2s", "1900ms") if CONTROL else RENAMED)
    say("apply:", edit.returncode, edit.stdout.strip(), edit.stderr.strip())
    said = send.communicate()[0].strip()
    time.sleep(5)
    verdicts = cluster.verdicts()
show(verdicts, 5)
false = violations(verdicts)
finish(
    false,
    f"send exited with {send.returncode} and printed {said}; {len(false)} false violations, "
    f"{len(withdrawn(verdicts))} withdrawn",
)
