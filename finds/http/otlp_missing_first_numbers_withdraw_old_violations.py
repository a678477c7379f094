#!/usr/bin/env python3
"""Promised: no other violation is withdrawn; a slice that no gap can have touched keeps its
exact verdict.

Five true violations are stored. A new process starts 20 s later, and its first request is lost,
so the receiver first hears number 1. The gap for number 0 starts in 1970, and withdraws
violations from before that process existed. With `control`, number 1 is lost in place of number
0.
"""

import time

from rig import (
    CONTROL,
    Cluster,
    export,
    finish,
    key,
    log_record,
    need,
    say,
    show,
    violations,
    withdrawn,
)

RULES = """
event charge(order: key)
event receipt(order: key)
rule receipted per order { expect charge followed by receipt within 2s }
"""
with Cluster(RULES) as cluster:
    cluster.otlp("--types", "charge,receipt", "--max-delay", "2s", "--numbered")
    old = [log_record("charge", None, "old", n, order=f"o{n}") for n in range(5)]
    need(
        export(old + [log_record("slicewatch.close", None, "old", 5)])[0] == 200,
        "the first export failed",
    )
    need(
        len(violations(cluster.await_verdict(lambda v: key(v) == "o4", 30))) > 0,
        "no true violations",
    )
    time.sleep(20)
    for n in (0, 2) if CONTROL else (1, 2):
        say(n, export([log_record("heartbeat", None, "new", n)]))
        time.sleep(1)
    export([log_record("slicewatch.close", None, "new", 3)])
    time.sleep(10)
    verdicts = cluster.verdicts()
show(verdicts)
finish(
    withdrawn(verdicts),
    f"{len(withdrawn(verdicts))} of {len(violations(verdicts))} true violations from 20 s "
    "before the sender started were withdrawn",
)
