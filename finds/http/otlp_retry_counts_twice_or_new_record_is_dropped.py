#!/usr/bin/env python3
"""Promised: a record that is sent again counts once; a failure that no missing record could
avert is a violation; a 200 means that the cluster has accepted the records.

second    Two receivers run side by side. One charge is sent to the first and, as a retry, to the
          second.
          With `control` the retry goes to the first.
restart   The receiver is killed and started again. Another application's batch, which was never
          sent before and is well
          within `--max-delay`, has two charges of one order. With `control` there is no restart.
"""

import time

from rig import (
    CONTROL,
    MS,
    OTLP,
    Cluster,
    case,
    export,
    finish,
    key,
    log_record,
    need,
    say,
    show,
    violations,
)

RULES = (
    "event charge(order: key)\nrule charged_once per order { expect charge at most once in any 1h }"
)
OPTIONS = ("--types", "charge", "--max-delay", "20s")
with Cluster(RULES) as cluster:
    receiver = cluster.otlp(*OPTIONS)
    if case("second", "restart") == "second":
        cluster.otlp(*OPTIONS, "--name", "otlp-2", port=OTLP + 1)
        batch = [log_record("charge", order="once")]
        answers = [export(batch), export(batch, OTLP if CONTROL else OTLP + 1)]
    else:
        batch = [log_record("charge", time.time_ns() - n * 300 * MS, order="twice") for n in (2, 1)]
        export([log_record("charge", order="another application's")])
        if not CONTROL:
            receiver.kill()
            receiver.wait()
            cluster.otlp(*OPTIONS)
        answers = [export(batch)]
        say("the batch was", (time.time_ns() - int(batch[0]["timeUnixNano"])) // MS, "ms old")
    time.sleep(1)
    export([log_record("charge", time.time_ns() - n * 300 * MS, order="planted") for n in (1, 0)])
    verdicts = cluster.await_verdict(lambda v: key(v) == "planted", 60)
show(verdicts)
failed = [key(v) for v in violations(verdicts)]
need("planted" in failed, "the planted violation did not come")
bug = (
    "once" in failed
    if case("second", "restart") == "second"
    else "twice" not in failed and answers == [(200, "{}")]
)
finish(
    bug,
    f"answers {answers}; violations {failed}; verdicts of any kind for "
    f"{sorted({key(v) for v in verdicts} - {''})}",
)
