#!/usr/bin/env python3
"""With --heartbeats, a record that is in its partition before its producer's next heartbeat
is not late, and "lag that moves is no gap".

One producer is 10 s behind, and catches up. It writes every record before the heartbeat that
covers it.
  outbox    It sends its backlog table by table. No fault at all: the burst takes the command
            some seconds.
  snapshot  It is Debezium, whose rows of an incremental snapshot, dated now, come among the
            older changes.
            The registry is out for 5 s, so the command is a few MB behind.
With `control`, the same records come in order of time.
"""

import threading
import time

from lab import CASE, CONTROL, Registry, ending, framed, main, now_ms, raw

RULES = """
event hold(h: key from "after.h")
event capture(h: key from "after.h")
rule settled per h { expect hold followed by capture within 5s }
"""
SNAPSHOT = CASE == "snapshot"


def record(table, ms, h, op="c"):
    row = {"h": h, "note": "x" * (400 if op == "r" else 0)}
    if SNAPSHOT:
        return {
            "op": op,
            "after": row,
            "source": {
                "name": "shop",
                "table": table,
                "ts_ms": ms,
                "snapshot": "incremental" if op == "r" else "false",
            },
        }
    return {"event": table, "time": ms, "after": row}


def test(lab):
    kafka = lab.up(RULES, {"shop": 1, "beats": 1})
    registry = Registry({1: {"schemaType": "JSON", "schema": "{}"}}, lambda _: (503, {}))
    relay = lab.command(
        "kafka",
        "shop",
        "--heartbeats=beats",
        *(
            ["--max-delay=2s", "--debezium", "--schema-registry", registry.url]
            if SNAPSHOT
            else ["--max-delay=1s"]
        ),
    )

    def beat(seconds):
        for _ in range(seconds * 10):
            kafka.send("beats", record("heartbeat", now_ms(), ""))
            time.sleep(0.1)

    beat(3)
    start = now_ms()
    kafka.send("shop", *[record("hold", start, f"h{i}") for i in range(21)])
    captures = [
        kafka.batch([record("capture", start + 1000, f"h{i}") for i in range(20)], start + 10000)
    ]
    if SNAPSHOT:
        others = [
            kafka.batch(
                [
                    framed(1, raw(record("hold", start + 9500, f"old{n}-{i}", "r")))
                    for i in range(1024)
                ],
                start + 10000,
            )
            for n in range(3)
        ]
    else:
        others = [kafka.batch([record("viewed", start + 9500, "")] * 5000, start + 10000)] * 100
    time.sleep(max(0, start / 1000 + 10 - time.time()))
    for batch in captures + others if CONTROL else others + captures:
        kafka.write("shop", batch)
    threading.Thread(
        target=beat, args=[60], daemon=True
    ).start()  # Every record has been acknowledged by now.
    time.sleep(5)
    registry.hook = lambda _: None
    seen = lab.settle(["violation settled h20"], 30, 10)
    counts = {
        name: sum(one.startswith(name) for one in seen)
        for name in ["violation", "withdrawal", "suspect", "gap"]
    }
    return seen == [
        "violation settled h20"
    ], f"20 of 21 holds were captured in time, and the verdicts are {counts}; {ending(relay)}"


main(test)
