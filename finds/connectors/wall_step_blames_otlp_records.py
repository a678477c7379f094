#!/usr/bin/env python3
"""Promised: no clock that jumps makes a false violation, and --time-error is relative to the nodes.

The nodes and a numbered sender share one wall clock, which is set forward by 0.8 s. Each hold is
captured after 2.5 s, and the rule allows 3 s.
  step:   the clocks were at cluster time. Records are exported at once.
  mended: the clocks had been 0.8 s slow, and are put right. Records are exported every 5 s.
With `control` that step is left out. It needs `cc`.
"""

import itertools
import json
import time
import urllib.request

from hosts import Host
from rig import CASE, CONTROL, PORT, eventually, run, short, standing

RULES = """event hold(id: key) event capture(id: key)
rule captured per id { expect hold followed by capture within 3s }"""


def test(rig):
    host, numbers, queue = Host(rig.folder), itertools.count(), []
    rig.env.update(host.env)
    rig.up(RULES)
    rig.await_output(rig.start("./slicewatch", "otlp", "--types=hold,capture", "--max-delay=8s",
                               "--numbered", "--port", PORT + 8), "ready")

    def log(name, key=""):
        fields = {"id": {"stringValue": key}, "slicewatch.source": {"stringValue": "app"},
                  "slicewatch.sequence": {"intValue": next(numbers)}}
        queue.append({"eventName": name, "timeUnixNano": str(host.wall_ns()),
                      "attributes": [{"key": k, "value": v} for k, v in fields.items()]})

    def export():
        body = json.dumps({"resourceLogs": [{"scopeLogs": [{"logRecords": queue}]}]}).encode()
        answer = urllib.request.urlopen(urllib.request.Request(
            f"http://127.0.0.1:{PORT + 8}/v1/logs", body, {"Content-Type": "application/json"}))
        assert answer.read() == b"{}"
        queue.clear()

    log("heartbeat"), export()
    before = -0.8 if CASE == "mended" else 0
    host.set_wall(before)
    time.sleep(12)
    held, took = {}, {}
    for tick in range(200):
        if tick == 70 and not CONTROL:
            host.set_wall(before + 0.8)
        if tick < 150:
            held[f"h{tick}"] = time.monotonic()
            log("hold", f"h{tick}")
        for key in [key for key, at in held.items() if time.monotonic() - at > 2.45]:
            log("capture", key)
            took[key] = time.monotonic() - held.pop(key)
        if CASE != "mended" or tick % 50 == 0:
            export()
        time.sleep(0.1)
    log("hold", "planted"), log("slicewatch.close"), export()
    assert eventually(lambda: "planted" in str(short(rig.verdicts())), 40), "no planted failure"
    false = [key for v in standing(rig.verdicts()) if took.get(key := v["binding"]["id"], 9) < 2.9]
    return not false, f"{len(false)} false violations: {[(k, round(took[k], 2)) for k in false]}"


run(test)
