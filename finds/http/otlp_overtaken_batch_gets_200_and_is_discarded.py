#!/usr/bin/env python3
"""Promised: a 200 means that the cluster has accepted the records; a refused event is never
acknowledged.

overtaken  Numbers 0-9, 20-29 and then 10-19 arrive within 50 ms, as behind a Collector. 12 and
           13 charge one order.
late       Without numbers. Two charges of one order are 30 s old, and `--max-delay` is 2 s. The
           answer must not be a full success unless the records count. With `control` they are in
           order, and on time.
"""

import time

from rig import (
    CONTROL,
    MS,
    SECOND,
    Cluster,
    case,
    export,
    finish,
    key,
    log_record,
    need,
    show,
    violations,
)

RULES = (
    "event charge(order: key)\nrule charged_once per order { expect charge at most once in any 1h }"
)
with Cluster(RULES) as cluster:
    if case("overtaken", "late") == "overtaken":
        cluster.otlp("--types", "charge", "--max-delay", "2s", "--numbered")
        records = [
            log_record("charge", None, "app", n, order="twice" if n in (12, 13) else f"o{n}")
            for n in range(30)
        ]
        answers = {
            first: export(records[first : first + 10])  # noqa: E203
            for first in ((0, 10, 20) if CONTROL else (0, 20, 10))
        }
        answer = answers[10]
        last = [log_record("charge", None, "app", n, order="planted") for n in (30, 31)]
        export(last + [log_record("slicewatch.close", None, "app", 32)])
    else:
        cluster.otlp("--types", "charge", "--max-delay", "2s")
        answer = export(
            [
                log_record(
                    "charge",
                    time.time_ns() - n * 200 * MS - (0 if CONTROL else 30 * SECOND),
                    order="twice",
                )
                for n in (1, 0)
            ]
        )
        export(
            [log_record("charge", time.time_ns() - n * 200 * MS, order="planted") for n in (1, 0)]
        )
    cluster.await_verdict(lambda v: key(v) == "planted", 40)
    time.sleep(3)
    verdicts = cluster.verdicts()
show(verdicts)
failed = [key(v) for v in violations(verdicts)]
need("planted" in failed, "the planted violation did not come")
finish(
    answer[0] == 200 and "rejected" not in answer[1] and "twice" not in failed,
    f"the answer was {answer}; violations {failed}; verdicts of any kind for "
    f"{sorted({key(v) for v in verdicts} - {''})}",
)
