#!/usr/bin/env python3
"""Promised: missing numbers are a gap, and no clock that stops makes a false violation.

The host of a numbered receiver is suspended for 12 s, four times. Each time the sender gives up on
a batch with a timely capture, and its next batch arrives as the host wakes. Those holds must be
suspects. With `control` the receiver is only paused, so its clock runs on. It needs `cc`.
"""

import itertools
import json
import os
import signal
import threading
import time
import urllib.request

from hosts import Host
from rig import CONTROL, PORT, eventually, run, short, standing

RULES = """event hold(order: new key) event capture(order: key)
rule captured per order { expect hold followed by capture within 2s }"""


def test(rig):
    rig.up(RULES)
    host, numbers = Host(rig.folder), itertools.count()
    receiver = rig.start("./slicewatch", "otlp", "--types=capture", "--max-delay=2s", "--numbered",
                         "--port", PORT + 8, **host.env)
    rig.await_output(receiver, "ready")
    app = rig.app("python", "direct", "hold")

    def export(number):
        fields = {"slicewatch.source": {"stringValue": "app"},
                  "slicewatch.sequence": {"intValue": number}}
        record = {"eventName": "heartbeat", "timeUnixNano": str(time.time_ns()),
                  "attributes": [{"key": k, "value": v} for k, v in fields.items()]}
        body = json.dumps({"resourceLogs": [{"scopeLogs": [{"logRecords": [record]}]}]}).encode()
        urllib.request.urlopen(urllib.request.Request(
            f"http://127.0.0.1:{PORT + 8}/v1/logs", body, {"Content-Type": "application/json"}))

    def beat(times, after_s=0):
        for number in itertools.islice(numbers, times):
            threading.Timer(after_s, export, (number,)).start()
            time.sleep(0.5)

    for n in range(4):
        beat(16)
        threading.Timer(8, rig.tell, (app, f"hold o{n}")).start()
        next(numbers)  # The capture, which is dropped.
        beat(1, after_s=12.4)
        if CONTROL:
            os.killpg(receiver.pid, signal.SIGSTOP)
            time.sleep(12)
            os.killpg(receiver.pid, signal.SIGCONT)
        else:
            host.suspend([receiver], 12)
    beat(110)  # The receiver waits up to 46 s for a retry of the missing numbers.
    assert eventually(lambda: "o3" in str(short(rig.verdicts())), 20), "no verdict"
    return not standing(rig.verdicts()), [v for v in short(rig.verdicts()) if v != "gap"]


run(test)
