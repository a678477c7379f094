#!/usr/bin/env python3
"""Each record counts once, a repeat does not, and others do.

  inner_id   --events-in with an --id-column that is inside the event. The repeat must not count.
  long_key   With --schema-registry, an 8-byte key that starts with a zero byte is still a key.
  failover   MySQL's connector sends a change again from another replica: the same GTID, another
             file and position.
  mongo      Two deletes of MongoDB in one transaction differ only in their Kafka keys. Both must
             count.
  unset_id   Protobuf records whose `int64 id` is not set have no ID, like those with an unset
             string. Both must count.
`control` has the ID outside, no registry, the same file, two transactions, and a string. A
refusal with 2 is right too.
"""

import struct

from lab import CASE, CONTROL, Registry, ending, eventually, framed, main, now_ms, proto, proto_file

CASE = CASE or "inner_id"


def test(lab):
    path = {
        "inner_id": "k",
        "unset_id": "k",
        "long_key": "@key",
        "failover": "row.k",
        "mongo": "@key.id",
    }[CASE]
    kafka = lab.up(
        f'event pay(k: key from "{path}") rule each per k '
        f'{{ state start {{ on pay fail "seen" }} }}',
        {"pay": 1},
    )
    registry = Registry(
        {
            1: proto_file(
                {"Pay": dict(event="string", k="string", id="string" if CONTROL else "int64")}
            )
        }
    )
    options = {
        "inner_id": ["--events-in=e", "--id-column=id"],
        "failover": ["--debezium", "--assume=no-xa,no-cascades,exact-times"],
        "mongo": ["--debezium", "--metadata", "--assume=exact-times"],
        "long_key": ["--metadata", *([] if CONTROL else ["--schema-registry", registry.url])],
        "unset_id": ["--id-column=id", "--schema-registry", registry.url],
    }[CASE]
    relay = lab.command("kafka", "pay", "--max-delay=2s", *options)
    if relay.poll() == 2:
        return True, ending(relay)
    ms = now_ms()
    mysql = lambda n: {  # noqa: E731
        "op": "c",
        "before": None,
        "after": {"k": "p1"},
        "transaction": {"data_collection_order": 1},
        "source": {
            "connector": "mysql",
            "name": "shop",
            "table": "pay",
            "ts_ms": ms,
            "server_id": 1,
            "gtid": "3e11fa47:23",
            "file": f"bin.00000{n}",
            "pos": 400 * n,
            "row": 0,
        },
    }
    mongo = lambda n: (  # noqa: E731
        {"id": str(n)},
        {
            "op": "d",
            "before": None,
            "after": None,
            "source": {
                "connector": "mongodb",
                "name": "shop",
                "collection": "pay",
                "ts_ms": ms,
                "ord": n if CONTROL else 1,
                "txnNumber": n if CONTROL else 1,
            },
        },
    )
    records, wanted = {
        "inner_id": (
            [{"e": {"event": "pay", "k": "p1", "id": "e1"}, **({"id": "e1"} if CONTROL else {})}]
            * 2,
            1,
        ),
        "long_key": ([(struct.pack(">q", n), {"event": "pay"}) for n in (42, 43)], 2),
        "unset_id": ([framed(1, b"\0" + proto((1, "pay"), (2, k))) for k in ["p1", "p2"]], 2),
        "failover": ([mysql(1), mysql(1 if CONTROL else 2)], 1),
        "mongo": ([mongo(1), mongo(2)], 2),
    }[CASE]
    kafka.send("pay", *records)
    eventually(lab.verdicts, 20)
    seen = lab.settle([])
    return [one.split()[0] for one in seen] == [
        "violation"
    ] * wanted, f"{wanted} should count, and the verdicts are {seen}; {ending(relay)}"


main(test)
