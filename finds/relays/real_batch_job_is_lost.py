#!/usr/bin/env python3
"""Real Postgres and Debezium by the recipe, and no fault. Each committed change counts.

For 100 s a job inserts batches of 15,000 rows into `ledger`, each while the connector is writing
the last. The command reads that table and `holds`, which gets two rows a second. Only holds have
a rule.
With `control` a batch has 1,000 rows.
"""

import struct
import threading
import time

from lab import CONTROL, eventually, kind, main, text16

RULES = """
event tick from "holds"(k: key from "row.k") event audit from "audits"(k: key from "row.k")
rule total per k { var n: int = 0 state start { on tick set n = n + 1 on audit fail f"{n}" } }
"""
TABLES = ["holds", "audits", "ledger"]
ROWS = 1000 if CONTROL else 15_000


def test(lab):
    kafka = lab.up(RULES, {f"shop.public.{name}": 1 for name in [*TABLES, "heartbeat"]})
    lab.debezium(";".join(f"create table {x} (id serial primary key, k text)" for x in TABLES))
    lab.command(
        "kafka",
        *[f"shop.public.{name}" for name in TABLES],
        "--debezium",
        "--heartbeats=shop.public.heartbeat",
        "--max-delay=2s",
    )
    time.sleep(5)
    end, sent, took = time.time() + 100, 0, []

    def written():
        ask = struct.pack(">ii", -1, 1) + text16("shop.public.ledger")
        ask += struct.pack(">iiq", 1, 0, -1)
        return struct.unpack(">q", kafka.ask(2, 1, ask)[-8:])[0]

    def job():
        while time.time() < end:
            start = time.time()
            lab.sql(f"insert into ledger (k) select 'x' from generate_series(1, {ROWS})")
            while written() < ROWS * (len(took) + 0.3):
                time.sleep(0.05)
            took.append(round(time.time() - start, 1))

    worker = threading.Thread(target=job, daemon=True)
    worker.start()
    while worker.is_alive():
        lab.sql("insert into holds (k) values ('k')")
        sent += 1
        time.sleep(0.5)
    time.sleep(12)
    lab.sql("insert into audits (k) values ('k')")

    def totals():
        return [f"{kind(v)} {v['message']}" for v in lab.verdicts() if v["message"].isdigit()]

    eventually(totals, 30)
    return totals() == [f"violation {sent}"], (
        f"of {sent} holds, {lab.refused()} were refused as late; the total: {totals()}; "
        f"{len(took)} batches took {min(took)} to {max(took)} s"
    )


main(test)
