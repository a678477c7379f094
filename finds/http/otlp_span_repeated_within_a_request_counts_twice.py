#!/usr/bin/env python3
"""Promised: a record that is sent again counts once.

An SDK repeats an export to a slow Collector, whose batching puts both copies in one request. So
the one receiver gets the same span twice, with the same trace ID and span ID. It must count
once. With `control` they come in two requests.
"""

import json
import time

from rig import CONTROL, MS, OTLP, Cluster, finish, key, need, request, violations


def span(order, number):
    now = time.time_ns()
    one = {
        "name": "POST /charge",
        "traceId": f"{number:032x}",
        "spanId": f"{number:016x}",
        "startTimeUnixNano": str(now - MS),
        "endTimeUnixNano": str(now),
        "attributes": [{"key": "order.id", "value": {"stringValue": order}}],
    }
    return {"scopeSpans": [{"spans": [one]}]}


def send(*exports):
    answer = request(
        OTLP,
        "/v1/traces",
        json.dumps({"resourceSpans": exports}),
        {"Content-Type": "application/json"},
    )
    need(answer[0] == 200, answer)


RULES = (
    'event charge from "POST /charge"(order: key from "order.id")\nrule charged_once per order '
    "{ expect charge at most once in any 1h }"
)
with Cluster(RULES) as cluster:
    cluster.otlp("--types", "charge", "--max-delay", "5s")
    once = span("once", 1)
    for batch in ([once], [once]) if CONTROL else ([once, once],):
        send(*batch)
    send(span("planted", 2), span("planted", 3))
    cluster.await_verdict(lambda v: key(v) == "planted", 40)
    time.sleep(2)
    failed = [key(v) for v in violations(cluster.verdicts())]
need("planted" in failed, "the planted violation did not come")
finish("once" in failed, f"violations {failed}; the order `once` had one span")
