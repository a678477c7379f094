#!/usr/bin/env python3
"""Promised: a 200 from `otlp` means that the cluster has each record, or a gap in its place.

Two numbered receivers run side by side, each with its own --types and a token for only those.
A sender exports every batch to both, as an SDK with two exporters does. Each of an emitter's holds
is captured in time through OTLP. With `control` the sender exports only to the captures' receiver.
"""

import itertools
import json
import time
import urllib.request

from rig import CONTROL, PORT, eventually, run, short, standing

RULES = """event hold(order: key) event capture(order: key) event login(order: key)
rule captured per order { expect hold followed by capture within 3s }"""


def test(rig):
    rig.secure()
    rig.up(RULES)
    ports, numbers, answers = {"login": PORT + 8, "capture": PORT + 9}, itertools.count(), set()
    for name, port in ports.items():
        rig.command("credentials", "issue", "emit", rig.folder / name, "--types", name,
                    "--key", rig.secrets / "node.credentials")
        rig.await_output(rig.start(
            "./slicewatch", "otlp", "--name", name, "--types", name, "--max-delay=2s", "--numbered",
            "--port", port, "--credentials", rig.folder / name), "ready")
    app = rig.app("python", "direct", "hold")

    def export(name, key=""):
        fields = {"order": {"stringValue": key}, "slicewatch.source": {"stringValue": "app"},
                  "slicewatch.sequence": {"intValue": next(numbers)}}
        record = {"eventName": name, "timeUnixNano": str(time.time_ns()),
                  "attributes": [{"key": k, "value": v} for k, v in fields.items()]}
        body = json.dumps({"resourceLogs": [{"scopeLogs": [{"logRecords": [record]}]}]}).encode()
        for port in list(ports.values())[CONTROL:]:
            answers.add(urllib.request.urlopen(urllib.request.Request(
                f"http://127.0.0.1:{port}/v1/logs", body, {"Content-Type": "application/json"}
            )).read())

    for n in range(10):
        rig.tell(app, f"hold o{n}")
        time.sleep(0.5)
        export("capture", f"o{n}")
    rig.tell(app, "hold planted")
    export("slicewatch.close")
    assert eventually(lambda: "planted" in str(short(rig.verdicts())), 50), "no planted failure"
    false = [v for v in short(standing(rig.verdicts())) if "planted" not in v]
    return not false, f"answers {answers}; {short(rig.verdicts())}"


run(test)
