#!/usr/bin/env python3
"""Promised: a time over 1 s ahead harms no other event, and missing numbers are a gap.

A numbered sender logs one record of an undeclared type that is dated an hour ahead. Later its SDK
drops 8 s of records, among them 20 timely captures. Those holds must be suspects.
With `control` that record has the right time.
"""

import itertools
import time

from rig import CONTROL, SECOND, Cluster, export, finish, key, log_record, need, show, violations

RULES = """event hold(id: key)
event capture(id: key)
rule captured per id { expect hold followed by capture within 3s }"""
numbers = itertools.count()


def record(name, ahead_ns=0, **fields):
    return log_record(name, time.time_ns() + ahead_ns, "app", next(numbers), **fields)


def beat(seconds, send=export):
    for _ in range(2 * seconds):
        send([record("heartbeat")])
        time.sleep(0.5)


with Cluster(RULES) as cluster:
    cluster.otlp("--types", "hold,capture", "--max-delay", "2s", "--numbered")
    beat(1)
    export([record("debug", 0 if CONTROL else 3600 * SECOND), record("heartbeat")])
    beat(5)
    export([record("hold", id=f"h{n}") for n in range(20)])
    time.sleep(0.5)
    dropped = [record("capture", id=f"h{n}") for n in range(20)]
    beat(8, dropped.extend)
    beat(15)
    export([record("hold", id="planted")])
    beat(7)
    verdicts = cluster.await_verdict(lambda v: key(v) == "planted", 20)
show(verdicts, 4)
need(any(key(v) == "planted" for v in verdicts), "the planted failure did not come")
false = [v for v in violations(verdicts) if key(v) != "planted"]
finish(false, f"{len(false)} false violations for 20 captured holds")
