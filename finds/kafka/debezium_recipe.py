#!/usr/bin/env python3
"""With real Postgres and Debezium, and the settings that docs/debezium.md gives.

  toast     An update leaves a large column as it was. That is no change of it.
  null      An explicit NULL is absent, though the column has a default.
  truncate  A truncation is an event.
  migrated  A column gets a default, and the connector is killed. The changes that it sends again
            count once.
  emptied   The connector loses its place and takes a new snapshot, when the table is empty. What
            it missed is a gap.
`control` has a small column, no default, skipped.operations=none, no migration, and one more row.
"""

import contextlib
import json
import os
import time

from lab import CASE, CONTROL, ending, eventually, main, need

CASE = CASE or "toast"
RULES = """
event made from "holds"(id: key from "row.id", op: text, status: optional text from "row.status", terms: optional text from "row.terms") if op == "c"
event changed from "holds"(id: key from "row.id", op: text, terms: optional text from "row.terms") if op == "u"
event released from "holds"(id: key from "row.id", op: text) if op == "d"
event wiped from "holds.truncate"(id: key from "source.table")
rule last per id { state start { on made if id == "last" fail "the end of the test" } }
""" + {  # noqa: E501
    "toast": """rule r per id { var was: text = ""
                  state start { on made if has(terms) set was = terms -> held }
                  state held { on changed if has(terms) and terms != was fail "the terms were changed" after 1h -> done } }""",  # noqa: E501
    "null": 'rule r per id { state start { on made if not has(status) fail "no status" } }',
    "truncate": 'rule r per id { state start { on wiped fail "wiped" } }',
    "migrated": "rule r per id { expect made at most once in any 1h }",
    "emptied": 'rule r per id { expect made if id == "h1" followed by released within 8s }',
}[CASE]


def test(lab):
    kafka = lab.up(
        RULES, {"shop.public.holds": 1, "shop.public.heartbeat": 1}, ["--source-wait=2m"]
    )
    default = "default 'auto'" if CASE == "null" and not CONTROL else ""
    lab.debezium(
        f"create table holds (id text primary key, status text {default}, terms text)",
        "skipped.operations=none\n" * (CASE == "truncate" and CONTROL)
        + "snapshot.mode=initial\n" * (CASE == "emptied")
        # With no saved offsets, a snapshot would take the place of the repeats.
        + "snapshot.mode=no_data\n" * (CASE == "migrated"),
    )
    relay = lab.command(
        "kafka",
        "shop.public.holds",
        "--debezium",
        "--heartbeats=shop.public.heartbeat",
        "--max-delay=2s",
    )
    time.sleep(2)
    terms = (
        "(select string_agg(md5(n::text), '') from generate_series(1, "
        f"{200 if CASE == 'toast' and not CONTROL else 2}) n)"
    )
    lab.sql(f"insert into holds values ('h1', null, {terms})")
    need(eventually(lambda: kafka.read("shop.public.holds")), "no change arrives")
    if CASE == "toast":
        lab.sql("update holds set status = 'captured'")
    elif CASE == "truncate":
        lab.sql("truncate holds")
    elif CASE == "migrated":
        CONTROL or lab.sql("alter table holds alter status set default 'open'")
        lab.connector.kill()
        lab.connector.wait()
        lab.start_connector()
        need(
            eventually(lambda: len(kafka.read("shop.public.holds")) > 1),
            "the connector repeated nothing",
        )
    elif CASE == "emptied":
        lab.connector.kill()
        lab.connector.wait()
        time.sleep(1)
        lab.sql(
            "delete from holds; select pg_drop_replication_slot('debezium');"
            + "insert into holds values ('other', 'open')" * CONTROL
        )
        with contextlib.suppress(FileNotFoundError):
            os.remove(f"{lab.folder}/offsets")
        beats = len(kafka.read("shop.public.heartbeat"))
        lab.start_connector()
        need(
            eventually(lambda: len(kafka.read("shop.public.heartbeat")) > beats + 20, 90),
            "the connector did not come back",
        )
        time.sleep(4)
    lab.sql("insert into holds values ('last', 'open')")
    need(
        eventually(lambda: any(v["binding"] == {"id": "last"} for v in lab.verdicts())),
        "the last row was not judged: " + ending(relay),
    )
    seen = [one for one in lab.settle([]) if one.split()[1] == "r"]
    wanted = {"null": ["violation r h1"], "truncate": ["violation r holds"]}.get(CASE, [])
    for _, value in kafka.read("shop.public.holds"):
        print(
            value
            and str({name: json.loads(value)["payload"][name] for name in ["op", "after"]})[:150]
        )
    return [
        one for one in seen if one.startswith("violation")
    ] == wanted, f"wanted the violations {wanted}, got {seen}"


main(test)
