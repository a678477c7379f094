#!/usr/bin/env python3
"""Promised: `otlp` takes logs in Protobuf or JSON; undeclared types and fields harm nothing.

Each request has two charges of one order, and a log of an undeclared type with one odd value, as
SDKs write them. Each must give 200 and one violation. With `control` the third log is plain.
"""

import json
import struct
import time

from rig import CONTROL, OTLP, Cluster, export, finish, key, log_record, need, request, violations

RULES = (
    "event charge(order: key)\nrule charged_once per order { expect charge at most once in any 1h }"
)
ODD = {
    "json-2^63": {"intValue": 9223372036854776000},
    "json-2^64": {"intValue": 18446744073709552000},
    "json-MAX_VALUE": {"intValue": 1.7976931348623157e308},
    "json-NaN": {"doubleValue": None},
    "json-null-in-array": {"arrayValue": {"values": [{}]}},
    "json-half-a-pair": {"stringValue": "cut \ud83d"},
    "json-40-deep": json.loads(
        '{"kvlistValue": {"values": [{"key": "a", "value": ' * 40 + "{}" + "}]}}" * 40
    ),
}


def field(number, data):
    size, length = len(data), b""
    while size > 127:
        length, size = length + bytes([size & 127 | 128]), size >> 7
    return bytes([number << 3 | 2]) + length + bytes([size]) + data


def protobuf_log(name, order, body):
    attribute = field(6, field(1, b"order") + field(2, field(1, order)))
    return field(
        2,
        b"\x09"
        + struct.pack("<Q", time.time_ns())
        + field(5, field(1, body))
        + attribute
        + field(12, name),
    )


with Cluster(RULES) as cluster:
    cluster.otlp("--types", "charge", "--max-delay", "5s")
    answers = {}
    for name, value in ODD.items():
        answers[name] = export(
            [
                log_record("charge", order=name),
                log_record("charge", order=name),
                log_record("other", x=1 if CONTROL else value),
            ]
        )
    logs = protobuf_log(b"charge", b"protobuf-byte-FF", b"") + protobuf_log(
        b"charge", b"protobuf-byte-FF", b""
    )
    logs += protobuf_log(b"other", b"-", b"cafe" if CONTROL else b"caf\xff")
    answers["protobuf-byte-FF"] = request(
        OTLP, "/v1/logs", field(1, field(2, logs)), {"Content-Type": "application/x-protobuf"}
    )
    export([log_record("charge", order="planted"), log_record("charge", order="planted")])
    cluster.await_verdict(lambda v: key(v) == "planted", 40)
    time.sleep(2)
    failed = [key(v) for v in violations(cluster.verdicts())]
need("planted" in failed, "the planted violation did not come")
for name, answer in answers.items():
    print(name, answer, "violation" if name in failed else "NO VIOLATION")
lost = {name: answers[name][0] for name in answers if name not in failed}
finish(lost, f"requests whose double charge was not reported, with their status: {lost}")
