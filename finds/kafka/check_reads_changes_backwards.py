#!/usr/bin/env python3
"""`check --debezium` judges an export as a cluster does, with each partition in its order.

Two transactions each insert a row and then update it. The export has the later one's partition
first. With `control`, it has the earlier one's first.
"""

import json
import subprocess

from lab import CONTROL, main, need, short

RULES = """
event made from "orders"(id: key from "row.id", op: text) if op == "c"
event held from "orders"(id: key from "row.id", op: text) if op == "u"
rule ordered per id { expect held only after made within 1h }
"""


def test(lab):
    lines = [
        json.dumps(
            {
                "op": op,
                "after": {"id": n},
                "source": {
                    "name": "shop",
                    "table": "orders",
                    "ts_ms": 1799056800000 + n * 1000,
                    "lsn": 10 * n + i,
                },
            }
        )
        for n in ([1, 2] if CONTROL else [2, 1])
        for i, op in enumerate("cu")
    ]
    done = subprocess.run(
        [
            "./slicewatch",
            "check",
            lab.file("a.rules", RULES),
            "--debezium",
            "--json",
            "--events",
            lab.file("a.jsonl", "\n".join(lines)),
        ],
        capture_output=True,
        text=True,
        timeout=120,
    )
    need(done.returncode < 2, done.stderr)
    return (
        not done.stdout,
        "both rows were made first, and the verdicts are "
        f"{[short(json.loads(line)) for line in done.stdout.splitlines()]}",
    )


main(test)
