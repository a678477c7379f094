#!/usr/bin/env python3
"""N4107: the console does not say that a mute kept back a withdrawal which a webhook got.

It needs Chromium. The control has no mute.
"""

import json
import subprocess

from rig import CONTROL, PORT, run, wait_for, webhook

TEXT = """event hold(hold: key) event capture(hold: key)
rule r per hold { expect hold followed by capture within 1s }"""


def steps(cluster):
    cluster.apply(TEXT)
    got = webhook(cluster, "pager")
    if not CONTROL:
        cluster.must("POST", "/v1/rules/mute", {"rule": "r", "for_ms": 600_000})
    cluster.post({"event": "hold", "hold": "h1"})
    now = int(cluster.must("GET", "/v1/time")["time_ns"])
    wait_for(lambda: [v for v in cluster.verdicts() if v["verdict"] == "violation"], 30, "an alert")
    late = {"event": "capture", "hold": "h1", "time": now, "source": "shop"}
    assert cluster.call("POST", "/v1/events?max_delay_ms=100", json.dumps(late))[0] == 422
    sent = wait_for(lambda: [v for v in got if v.get("withdraws")], 30, "the withdrawal")[0]
    browser = ["chromium", "--headless", "--no-sandbox", "--dump-dom", "--virtual-time-budget=3000"]
    browser += [f"--user-data-dir={cluster.folder}/browser", "--disable-background-networking"]
    url = f"http://127.0.0.1:{PORT}/#/alert?from=0&id={sent['id']}"
    page = subprocess.run([*browser, url], capture_output=True, text=True, timeout=60).stdout
    assert "What happened" in page and sent["id"] in page, page[-500:]
    is_muted = "A mute kept this from every destination" in page
    return not is_muted, f"the webhook got the withdrawal. Its page calls it muted: {is_muted}"


run(steps, nodes=2)
