#!/usr/bin/env python3
"""One sender's last heartbeat harms no other sender.

The heartbeat timer of docs/otlp.md is never stopped, so it can fire once after `slicewatch.close`.
That heartbeat comes in the next request, or with `same` in the same one. Another sender then
breaks the rule.

control: no heartbeat follows the close.
"""

import itertools
import json
import threading
import time
import urllib.request

from rig import CASE, CONTROL, PORT, eventually, run, short

RULES = """
event paid(order: key)
event shipped(order: key)
rule ships per order { expect paid followed by shipped within 3s }
"""


def send(sender, numbers, *types):
    records = [
        {
            "eventName": name,
            "timeUnixNano": time.time_ns(),
            "attributes": [
                {"key": "slicewatch.source", "value": {"stringValue": sender}},
                {"key": "slicewatch.sequence", "value": {"intValue": next(numbers)}},
                {"key": "order", "value": {"stringValue": "bad"}},
            ],
        }
        for name in types
    ]
    body = json.dumps({"resourceLogs": [{"scopeLogs": [{"logRecords": records}]}]}).encode()
    request = urllib.request.Request(
        f"http://127.0.0.1:{PORT + 900}/v1/logs", body, {"Content-Type": "application/json"}
    )
    try:
        with urllib.request.urlopen(request, timeout=10) as answer:
            return answer.status
    except OSError as error:
        return error


def test(rig):
    rig.up(RULES)
    receiver = rig.start(
        "./slicewatch",
        "otlp",
        "--numbered",
        "--types",
        "paid,shipped",
        "--max-delay",
        "2s",
        "--port",
        PORT + 900,
    )
    rig.await_output(receiver, "ready")
    due, leaving, staying = [], itertools.count(), itertools.count()

    def stay():
        while True:
            send("staying", staying, due.pop() if due else "heartbeat")
            time.sleep(0.5)

    threading.Thread(target=stay, daemon=True).start()
    send("leaving", leaving, "heartbeat")
    extra = [] if CONTROL else ["heartbeat"]
    answer = send("leaving", leaving, "slicewatch.close", *(extra if CASE == "same" else []))
    if extra and CASE != "same":
        time.sleep(1)
        answer = send("leaving", leaving, *extra)
    due.append("paid")
    start = time.monotonic()
    eventually(lambda: '"bad"' in rig.call("/v1/verdicts")[1], 60)
    took = time.monotonic() - start
    seen = short(rig.verdicts())
    print(receiver.output()[-500:], rig.command("sources"))
    return seen == ["violation bad"] and took < 15, f"{seen} after {took:.0f} s; answer: {answer}"


run(test)
