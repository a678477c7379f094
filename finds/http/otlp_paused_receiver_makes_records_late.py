#!/usr/bin/env python3
"""Promised: only a record that takes longer than --max-delay to reach the receiver is late;
rules wait while the receiver is down; a 200 means accepted.

The receiver, with `--numbered --max-delay 3s`, is paused for 7 s, three times. In each pause 8
new senders export the receipts of charges that were posted directly. Their requests reach the
receiver's socket within milliseconds, and get a 200 within the SDKs' usual timeout of 10 s.
Every receipt must count. With `control` there is no pause.
"""

import signal
import threading
import time

from rig import (
    CONTROL,
    MS,
    Cluster,
    background,
    export,
    finish,
    key,
    log_record,
    show,
    violations,
    withdrawn,
)

RULES = (
    "event charge(order: key)\nevent receipt(order: key)\nrule receipted per order { expect "
    "charge followed by receipt within 1s }"
)
with Cluster(RULES) as cluster:
    receiver = cluster.otlp("--max-delay", "3s", "--types", "receipt", "--numbered")
    export([log_record("slicewatch.close", None, "warm-up", 0)])
    cluster.post(max_delay_ms=1000, types="charge")
    answers = []
    for turn in range(3):
        time.sleep(5)
        if not CONTROL:
            receiver.send_signal(signal.SIGSTOP)
            threading.Timer(7, receiver.send_signal, [signal.SIGCONT]).start()
        senders = []
        for order in (f"o{turn}-{n}" for n in range(8)):
            now = time.time_ns()
            batch = [
                log_record("receipt", now, order, 0, order=order),
                log_record("slicewatch.close", now, order, 1),
            ]
            senders.append(background(lambda batch: answers.append(export(batch)), batch))
            cluster.post(
                [{"event": "charge", "order": order, "time": now - 200 * MS}], max_delay_ms=1000
            )
        [sender.join() for sender in senders]
    time.sleep(12)
    verdicts = cluster.verdicts()
show(verdicts, 10)
lost = {key(v) for v in verdicts if "dropped receipt" in v["message"]}
finish(
    lost or violations(verdicts),
    f"answers {set(answers)}; {len(lost)} of 24 receipts were refused as late; "
    f"{len(violations(verdicts))} false violations, {len(withdrawn(verdicts))} withdrawn",
)
