#!/usr/bin/env python3
"""Protobuf gives the verdicts of the same JSON, and a valid schema stops nothing.

Confluent's registry lists no reference for google/type/*.proto and confluent/type/*.proto.
  money    A google.type.Money that is set must not read as absent.
  day      A google.type.DayOfWeek reads as its name.
  decimal  A confluent.type.Decimal, as Connect's converter writes a numeric column, is a number.
  any      A google.protobuf.Any that no rule reads must not make the record a gap.
With `control`, the registry lists the references, the decimal is a string, and the Any is not set.
"""

import base64

from lab import CASE, CONTROL, Registry, ending, framed, main, proto, proto_file

RULES = {
    "money": """event pay(k: key, units: optional int from "extra.units")
rule r per k { state start { on pay if not has(units) fail "no price" } }""",
    "decimal": """event pay(k: key, extra: optional decimal)
rule r per k { state start { on pay if has(extra) and extra > 10 fail "too much" } }""",
    "day": """event pay(k: key, extra: optional text)
rule r per k { state start { on pay if has(extra) and extra == "MONDAY" fail "on Monday" } }""",
    None: """event pay(k: key) rule r per k { state start { on pay if k == "bad" fail "bad" } }""",
}
DAY = proto(
    (1, "d"),
    (2, "google.type"),
    (
        5,
        proto((1, "DayOfWeek"), (2, proto((1, "NONE"), (2, 0))), (2, proto((1, "MONDAY"), (2, 1)))),
    ),
    (12, "proto3"),
)
# The import, its schema, the field's type, and the field in a good record and in a bad one.
CASES = {
    "money": (
        "google/type/money.proto",
        proto_file(
            {"Money": dict(currency_code="string", units="int64", nanos="int32")},
            package="google.type",
        ),
        ".google.type.Money",
        proto((1, "EUR"), (2, 12)),
        None,
    ),
    "day": (
        "google/type/dayofweek.proto",
        {"schemaType": "PROTOBUF", "schema": base64.b64encode(DAY).decode()},
        "enum .google.type.DayOfWeek",
        None,
        1,
    ),
    "decimal": (
        "confluent/type/decimal.proto",
        None,
        *(
            ["string", "1.00", "12.34"]
            if CONTROL
            else [
                ".confluent.type.Decimal",
                proto((1, b"\x64"), (3, 2)),
                proto((1, b"\x04\xd2"), (3, 2)),
            ]
        ),
    ),
    "any": (
        "google/protobuf/any.proto",
        None,
        ".google.protobuf.Any",
        *[None if CONTROL else proto((1, "type.googleapis.com/shop.Card"), (2, proto((1, "visa"))))]
        * 2,
    ),
}


def test(lab):
    name, imported, type_, good, bad = CASES[CASE or "money"]
    kafka = lab.up(RULES.get(CASE or "money", RULES[None]), {"pay": 1})
    schema = proto_file({"Pay": dict(event="string", k="string", extra=type_)}, [name])
    if CONTROL and imported:
        schema["references"] = [{"name": name, "subject": name, "version": 1}]
    registry = Registry(
        {1: schema},
        lambda request: request.path.startswith("/subjects/") and CONTROL and (200, imported),
    )
    relay = lab.command("kafka", "pay", "--max-delay=1s", "--schema-registry", registry.url)
    kafka.send(
        "pay",
        *[
            framed(1, b"\0" + proto((1, "pay"), (2, k), *([(3, extra)] if extra else [])))
            for k, extra in [("good", good), ("bad", bad)]
        ],
    )
    seen = lab.settle(["violation r bad"], 12)
    return seen == [
        "violation r bad"
    ], f"wanted only the violation of 'bad', got {seen}; {ending(relay)}"


main(test)
