#!/usr/bin/env python3
"""With Debezium by the recipe, a partition "does not stand still while a producer
is writing" a backlog. Nothing fails, and the cluster has its default settings.

  two     Two transactions. Each takes the connector 40 s, and the second commits 35 s after the
          first. With `control`, the second commits 10 s after the first has been written.
  steady  For 80 s, a job commits a transaction every 3 s, which takes the connector 3 s to write.
          With `control` they are a third as large, and come every second.
  other   One transaction of 40 s is in a table whose topic the command does not read, and changes
          of its own table queue behind it. With `control` it takes 20 s.
As with Postgres, the heartbeats of the time in between lie between two transactions.
"""

import itertools
import time

from lab import CASE, CONTROL, eventually, kind, main, now_ms

RULES = """
event tick(k: key from "row.k") event audit(k: key from "row.k")
rule total per k { var n: int = 0 state start { on tick set n = n + 1 on audit fail f"{n}" } }
"""
PLACES = itertools.count()


def change(table, ms):
    source = {"name": "shop", "table": table, "ts_ms": ms, "lsn": next(PLACES)}
    return {"op": "c", "after": {"k": "k"}, "source": source}


def test(lab):
    kafka = lab.up(RULES, {"shop": 1, "ledger": 1, "beats": 1})
    lab.command("kafka", "shop", "--debezium", "--heartbeats=beats", "--max-delay=2s")
    read_ms, sent = now_ms(), 0

    def beat_until(ms):
        nonlocal read_ms
        while read_ms + 200 <= ms:
            read_ms += 200
            kafka.send("beats", change("heartbeat", read_ms))

    def idle(seconds):
        for _ in range(seconds * 10):
            beat_until(now_ms())
            time.sleep(0.1)

    def transaction(committed_ms, seconds, topic="shop"):
        nonlocal sent
        beat_until(committed_ms)
        end = time.time() + seconds
        while time.time() < end:
            kafka.send(topic, *[change("tick", committed_ms) for _ in range(5)])
            sent += 5 * (topic == "shop")
            time.sleep(0.1)

    idle(6)
    start = now_ms()
    if CASE == "steady":
        while now_ms() < start + 80_000:
            transaction(now_ms() - 1000 if now_ms() > start + 1000 else start, 1 if CONTROL else 3)
    elif CASE == "other":
        transaction(start, 20 if CONTROL else 40, "ledger")
        transaction(start + 1000, 1)
    else:
        transaction(start, 40)
        idle(10 * CONTROL)
        transaction(now_ms() if CONTROL else start + 35_000, 40)
    idle(6)
    kafka.send("shop", change("audit", now_ms()))

    def totals():
        return [f"{kind(v)} {v['message']}" for v in lab.verdicts() if v["message"].isdigit()]

    eventually(lambda: idle(1) or totals(), 20)
    return totals() == [f"violation {sent}"], (
        f"of {sent} changes, {lab.refused()} were refused as late; the total: {totals()}"
    )


main(test)
