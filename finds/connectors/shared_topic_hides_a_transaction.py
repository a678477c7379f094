#!/usr/bin/env python3
"""Promised: rules wait for a connector's large transaction, if `kafka` may read its topic.

A transaction of 45 s is in the topic `ledger`, and ten changes of the topic `shop` queue behind it.
  shared:  a second connector also writes to `ledger`, twice a second.
  restart: `kafka` is restarted 20 s into the transaction.
With `control` neither happens.
"""

import itertools
import time

from lab import CASE, CONTROL, eventually, kind, main, now_ms

RULES = """
event tick(k: key from "row.k") event audit(k: key from "row.k")
rule total per k { var n: int = 0 state start { on tick set n = n + 1 on audit fail f"{n}" } }
"""
COMMAND = ("kafka", "shop", "--debezium", "--heartbeats=beats", "--max-delay=2s")
PLACES = itertools.count()


def change(table, ms, connector="shop"):
    source = {"name": connector, "table": table, "ts_ms": ms, "lsn": next(PLACES)}
    return {"op": "c", "after": {"k": "k"}, "source": source}


def test(lab):
    kafka = lab.up(RULES, {"shop": 1, "ledger": 1, "beats": 1})
    command = lab.command(*COMMAND)
    read_ms = now_ms()

    def beat_until(ms):
        nonlocal read_ms
        while read_ms + 200 <= ms:
            read_ms += 200
            kafka.send("beats", change("heartbeat", read_ms))

    def idle(seconds):
        for _ in range(seconds * 10):
            beat_until(now_ms())
            time.sleep(0.1)

    idle(6)
    start = now_ms()
    for step in range(600 if CASE == "restart" else 450):
        kafka.send("ledger", change("entry", start))
        if CASE == "shared" and step % 5 == 0 and not CONTROL:
            kafka.send("ledger", change("entry", now_ms(), "warehouse"))
        if CASE == "restart" and step == 200 and not CONTROL:
            command.terminate()
            command.wait()
            lab.command(*COMMAND, wait=False)
        time.sleep(0.1)
    beat_until(start + 1000)
    kafka.send("shop", *[change("tick", start + 1000) for _ in range(10)])
    idle(6)
    kafka.send("shop", change("audit", now_ms()))

    def totals():
        return [f"{kind(v)} {v['message']}" for v in lab.verdicts() if v["message"].isdigit()]

    eventually(lambda: idle(1) or totals(), 20)
    return totals() == ["violation 10"], (
        f"of 10 changes, {lab.refused()} were refused as late; the total: {totals()}"
    )


main(test)
