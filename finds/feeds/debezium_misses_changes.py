#!/usr/bin/env python3
"""With real Postgres and Debezium and the settings of docs/debezium.md.

  slot      The connector is set up anew, with a new slot. A release that it missed is a gap.
  snapshot  With --event-column, as for an outbox, a snapshot's rows are no new events.

control: the slot and the offsets are kept.
"""

import contextlib
import os
import time

from lab import CASE, CONTROL, eventually, main, need

OUTBOX = CASE == "snapshot"
RULES = (
    """
event made(id: key from "row.id")
rule r per id { expect made at most once in any 1h }
"""
    if OUTBOX
    else """
event made from "holds"(id: key from "row.id", op: text) if op == "c"
event released from "holds"(id: key from "row.id", op: text) if op == "d"
rule r per id { expect made if id == "h1" followed by released within 8s }
"""
)
LAST = 'rule last per id { state start { on made if id == "last" fail "the end" } }'


def test(lab):
    topics = {"shop.public.holds": 1, "shop.public.heartbeat": 1}
    kafka = lab.up(RULES + LAST, topics, ["--source-wait=2m"])
    lab.debezium(
        "create table holds (id text primary key, type text)",
        "snapshot.mode=initial\nsnapshot.include.collection.list=public.*\n" * OUTBOX,
    )
    relay = lab.command(
        "kafka",
        "shop.public.holds",
        "--debezium",
        "--max-delay=2s",
        "--heartbeats=shop.public.heartbeat",
        *["--event-column=row.type"] * OUTBOX,
    )
    if relay.poll() == 2 and OUTBOX:
        return True, "refused: " + relay.output()
    time.sleep(2)
    lab.sql("insert into holds values ('h1', 'made')")
    need(eventually(lambda: kafka.read("shop.public.holds"), 4), "the change is too slow")
    lab.connector.kill()
    lab.connector.wait()
    time.sleep(1)
    if not OUTBOX:
        lab.sql("delete from holds")
    if not CONTROL:
        lab.sql("select pg_drop_replication_slot('debezium')")
        with contextlib.suppress(FileNotFoundError):
            os.remove(f"{lab.folder}/offsets")
    beats = len(kafka.read("shop.public.heartbeat"))
    lab.start_connector()
    need(
        eventually(lambda: len(kafka.read("shop.public.heartbeat")) > beats + 20, 90),
        "the connector did not come back",
    )
    time.sleep(4)
    lab.sql("insert into holds values ('last', 'made')")
    need(
        eventually(lambda: any(v["binding"] == {"id": "last"} for v in lab.verdicts())),
        "the last row was not judged: " + relay.output(),
    )
    seen = [one for one in lab.settle([]) if one.split()[1] == "r"]
    return "violation r h1" not in seen, f"h1 kept the rule, whose verdicts are {seen}"


main(test)
