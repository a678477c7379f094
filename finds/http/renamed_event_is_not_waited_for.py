#!/usr/bin/env python3
"""Promised: a renamed event that keeps its `from` stops no source; rules wait for a bridge's
promises; an event within the stated delay is never late; a silent source is a gap.

Charges are posted as they happen. Each has its receipt 0.5 s later, which reaches the cluster 6
s after that by another way. The event `receipt` is renamed and keeps its `from`. No sender
changes. There must be no violation, and no 422.

bridge   The receipts come by a bridge with `types=receipt`, which keeps its promises.
silent   That bridge stops for good just after the edit, so later timeouts must be suspects.
delay    The receipts come in timed posts with `max_delay_ms=10000`, which was announced and used
         before the edit. With `control` the edit changes the rule just as much, and renames
         nothing.
"""

import threading
import time

from rig import CONTROL, SECOND, Cluster, background, case, finish, say, show, violations, withdrawn

RULES = """
event charge(order: new key)
event receipt from "Send Receipt"(order: key)
rule receipted per order { expect charge followed by receipt within 3s }
"""
LAG = 6 * SECOND
which = case("bridge", "silent", "delay")
with Cluster(RULES, "--source-wait", "10s") as cluster:
    log, answers, stop = [], [], threading.Event()

    def relay():
        sent = 0
        if which == "delay":
            cluster.post(max_delay_ms=10000, types="receipt")
        started = time.time_ns()
        while not stop.wait(0.2):
            until = max(started, time.time_ns() - LAG)
            due = [event for event in log[sent:] if event["time"] <= until]
            if which != "delay":
                answers.append(
                    cluster.post(
                        due,
                        source="mailer",
                        incarnation="1",
                        sequence=sent,
                        promise=until,
                        types="receipt",
                    )
                )
            elif due:
                answers.append(cluster.post(due, max_delay_ms=10000))
            sent += len(due)

    def order(name):
        cluster.post([{"event": "charge", "order": name}])
        time.sleep(0.5)
        log.append({"event": "Send Receipt", "order": name, "time": time.time_ns()})

    background(relay)
    time.sleep(3)
    order("before")
    time.sleep(12)
    edit = cluster.try_apply(
        RULES.replace("3s", "2900ms") if CONTROL else RULES.replace(" receipt ", " receipt_sent ")
    )
    say("apply:", edit.returncode, edit.stdout.strip(), edit.stderr.strip())
    if edit.returncode == 2:
        finish(False, "the edit was refused")
    if which == "silent":
        stop.set()
    time.sleep(15)
    for n in range(3):
        order(f"after-{n}")
    time.sleep(16)
    stop.set()
    verdicts = cluster.verdicts()
show(verdicts)
false, refused = violations(verdicts), [answer for answer in answers if answer[0] == 422]
finish(
    false or refused,
    f"{len(false)} false violations, of which {len(withdrawn(verdicts))} were withdrawn; "
    f"{len(refused)} posts were refused as late",
)
