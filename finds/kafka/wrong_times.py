#!/usr/bin/env python3
"""No violation for a trace that kept the rule.

  seconds      MariaDB's, MongoDB's and some of MySQL's changes have times in whole seconds.
  incremental  With --progress records, rows of an incremental snapshot have the clock of a
               connector that is behind.
  local        Avro's local-timestamp-millis has no zone, so --zone applies.
`control` has milliseconds, no snapshot, and the same local time as a text. A refusal with 2 is
right too.
"""

import datetime
import time
import zoneinfo

from lab import CASE, CONTROL, Registry, avro, avro_record, ending, framed, main, now_ms

RULES = """
event approved(k: key from "after.k")
event shipped(k: key from "after.k")
rule order per k { expect shipped only after approved within 1h }
rule prompt per k { expect approved followed by shipped within 4s }
"""
CASE = CASE or "seconds"


def change(table, ms, k, op="c", connector="postgresql"):
    return k, {
        "op": op,
        "after": {"k": k},
        "source": {
            "connector": connector,
            "name": "shop",
            "table": table,
            "ts_ms": ms,
            "ts_us": ms * 1000,
            "snapshot": "incremental" if op == "r" else "false",
        },
    }


def test(lab):
    kafka = lab.up(RULES, {"shop": 2 if CASE == "seconds" else 1})
    registry = Registry(
        {
            1: avro_record(
                "E",
                event="string",
                after=avro_record("Row", k="string"),
                time="string"
                if CONTROL
                else {"type": "long", "logicalType": "local-timestamp-millis"},
            )
        }
    )
    relay = lab.command(
        "kafka",
        "shop",
        *{
            "seconds": [
                "--debezium",
                "--max-delay=3s",
                "--whole-seconds",
                "--assume=no-xa,no-cascades,quick-commits",
            ],
            "incremental": ["--debezium", "--progress=records"],
            "local": ["--max-delay=2s", "--zone=Europe/Berlin", "--schema-registry", registry.url],
        }[CASE],
    )
    time.sleep(3 - time.time() % 1)
    start = now_ms() // 1000 * 1000
    if CASE == "seconds":
        time.sleep(0.95)
        kafka.send("shop", change("approved", start + 500, "good"), partition=1)
        kafka.send(
            "shop", change("shipped", start + (900 if CONTROL else 0), "good", connector="mariadb")
        )
        time.sleep(2)
        kafka.send("shop", change("shipped", start + 2000, "bad", connector="mariadb"))
    elif CASE == "incremental":
        kafka.send("shop", change("approved", start, "good"))
        time.sleep(7)
        CONTROL or kafka.send(
            "shop", *[change("shipped", now_ms(), f"old{i}", "r") for i in range(100)]
        )
        time.sleep(2)
        kafka.send(
            "shop", change("shipped", start + 2000, "good"), change("shipped", now_ms(), "bad")
        )
        for _ in range(20):
            time.sleep(0.2)
            kafka.send("shop", change("heartbeat", now_ms(), ""))
    else:
        for event, k in [("approved", "good"), ("shipped", "good"), ("shipped", "bad")]:
            local = datetime.datetime.now(zoneinfo.ZoneInfo("Europe/Berlin")).replace(tzinfo=None)
            kafka.send(
                "shop",
                framed(
                    1,
                    avro(
                        event,
                        k,
                        local.isoformat()
                        if CONTROL
                        else int(local.replace(tzinfo=datetime.timezone.utc).timestamp() * 1000),
                    ),
                ),
            )
            time.sleep(0.5)
    seen = lab.settle(["violation order bad"], 12)
    return (
        [one for one in seen if one.startswith("violation")] == ["violation order bad"]
        or relay.poll() == 2,
        f"wanted only the violation of 'bad', got {seen}; {ending(relay)}",
    )


main(test)
