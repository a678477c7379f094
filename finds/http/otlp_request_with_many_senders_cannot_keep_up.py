#!/usr/bin/env python3
"""Promised: alerts within 2 s at any load that is accepted; rules wait for --max-delay.

300 numbered senders each send a heartbeat a second, through one forwarder that sends one request
at a time, as otlp.md asks. That is 300 records a second. After 20 s one of them has a charge
with no receipt. Its alert is due about 2 s after `--max-delay`, and is allowed 8 s. With
`control` the same 300 records a second are from 3 senders.
"""

import threading
import time

from rig import CONTROL, Cluster, background, export, finish, key, log_record, show

RULES = (
    "event charge(order: key)\nevent receipt(order: key)\nrule receipted per order { expect "
    "charge followed by receipt within 1s }"
)
SENDERS, MOST_IN_A_BATCH = 3 if CONTROL else 300, 8192
with Cluster(RULES) as cluster:
    cluster.otlp("--types", "charge,receipt", "--max-delay", "3s", "--numbered")
    numbers, queue, took, stop, deadline = [0] * SENDERS, [], [], threading.Event(), []

    def log(sender, name, **more):
        queue.append(log_record(name, None, f"app-{sender}", numbers[sender], **more))
        numbers[sender] += 1

    def applications():
        for second in range(120):
            for n in range(300):
                log(n % SENDERS, "heartbeat")
            if second == 20:
                log(0, "charge", order="o1")
                deadline.append(time.monotonic() + 1)
            if stop.wait(1):
                return

    def forwarder():
        while not stop.wait(0.2):
            batch, began = queue[:MOST_IN_A_BATCH], time.monotonic()
            if batch and export(batch, timeout=120)[0] == 200:
                del queue[: len(batch)]
                took.append(round(time.monotonic() - began, 1))

    background(applications)
    background(forwarder)
    verdicts = cluster.await_verdict(lambda v: key(v) == "o1", 100)
    delay = time.monotonic() - deadline[0]
    stop.set()
show(verdicts, 5)
finish(
    delay > 3 + 8,
    f"the alert came {delay:.0f} s after its deadline, under --max-delay 3s; the last "
    f"requests took {took[-5:]} s",
)
