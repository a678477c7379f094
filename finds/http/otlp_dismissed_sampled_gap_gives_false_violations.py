#!/usr/bin/env python3
"""Promised: without numbers, a failure that a missing record could avert is a suspect; all the
receiver's running time is a gap.

The operator runs `gaps dismiss ID`, as the `sampled` gap's own verdict advises. Orders that
start 10 s afterwards have receipts which the SDK samples away. They must be suspects. With
`control` the operator runs `gaps dismiss --all`.
"""

import time

from rig import CONTROL, Cluster, export, finish, key, log_record, need, say, show, violations

RULES = (
    "event charge(order: new key)\nevent receipt(order: key)\nrule receipted per order { "
    "expect charge followed by receipt within 2s }"
)
with Cluster(RULES) as cluster:
    cluster.otlp("--types", "charge,receipt", "--max-delay", "2s")
    notice = cluster.await_verdict(lambda v: "sampled" in v["reason"], 30)[0]
    say(notice["reason"])
    result = cluster.run("gaps", "dismiss", "--all" if CONTROL else notice["gaps"][0]["id"])
    say("dismiss:", result.returncode, result.stdout.strip(), result.stderr.strip())
    time.sleep(10)
    for n in range(5):
        need(export([log_record("charge", order=f"o{n}")])[0] == 200, "an export failed")
        time.sleep(1)
    verdicts = cluster.await_verdict(lambda v: key(v) == "o4", 30)
show(verdicts)
need(any(key(v) == "o4" for v in verdicts), "no verdict came")
finish(
    violations(verdicts),
    f"{len(violations(verdicts))} of 5 orders from after the dismissal, whose receipts were "
    "sampled away, are violations",
)
