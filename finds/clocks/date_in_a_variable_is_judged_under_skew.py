#!/usr/bin/env python3
"""While cluster time is far from the wall clocks, a rule that reads dates only suspects.

A cluster is founded with wall clocks that are 8 s fast, and they are then put right. A message
expires in 6 s by the right time, and is acknowledged after 1 s. No rule may call that a violation.
Each rule reads the same date in another way. In `control` the clocks are right throughout.
"""

import pathlib
import struct
import subprocess
import time

from rig import CONTROL, run, wait_for

RULES = """
event enqueued(message: key, expires_ms: optional int)
event acked(message: key)
event ping(name: key)
rule marker per name { state start { on ping fail "ping" } }
rule plain per message {
  var due: int = 0
  state start  { on enqueued if has(expires_ms) set due = expires_ms * 1ms -> queued }
  state queued { on acked -> done   at due fail "it expired" -> done }
}
rule deadline_with_a_default per message {
  var due: int = 0
  state start  { on enqueued if has(expires_ms) set due = expires_ms * 1ms -> queued
                 on enqueued set due = time + 1h -> queued }
  state queued { on acked -> done   at due fail "it expired" -> done }
}
rule guard_with_a_default per message {
  var due: int = 0
  state start  { on enqueued if has(expires_ms) set due = expires_ms * 1ms -> queued
                 on enqueued set due = time + 1h -> queued }
  state queued { on acked if time > due fail "it had expired" -> done   on acked -> done }
}
rule time_left per message {
  var left: int = 0
  state start  { on enqueued if has(expires_ms) set left = expires_ms * 1ms - time -> queued }
  state queued { on acked if left < 0 fail "it came expired" -> done   on acked -> done }
}
"""


def set_clocks(cluster, ahead_s):
    with open(cluster.folder / "clocks", "r+b") as clocks:
        clocks.write(struct.pack("5q", 0, ahead_s * 10**9, 0, 0, 0))


def prepare(cluster):
    library, clocks = cluster.folder / "clocks.so", cluster.folder / "clocks"
    source = pathlib.Path(__file__).with_name("clocks.c")
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, source], check=True)
    clocks.touch()
    set_clocks(cluster, 0 if CONTROL else 8)
    for n in range(cluster.count):
        cluster.prefixes[n] = ["env", f"LD_PRELOAD={library}", f"CLOCKS={clocks}"]


def steps(cluster):
    cluster.apply(RULES)
    set_clocks(cluster, 0)
    if not CONTROL:
        wait_for(lambda: "wall clocks" in str(cluster.must("GET", "/v1/status")), 60, "a warning")
    time.sleep(5)
    expires = time.time() + 6
    cluster.post({"event": "enqueued", "message": "m", "expires_ms": int(expires * 1000)})
    time.sleep(1)
    cluster.post({"event": "acked", "message": "m"})
    if time.time() > expires - 1:
        raise RuntimeError("the posts were too slow")
    cluster.post({"event": "ping", "name": "end"})
    wait_for(lambda: any(v["rule"] == "marker" for v in cluster.verdicts()), 60, "the marker")
    time.sleep(2)
    told = {v["rule"]: v["verdict"] for v in cluster.verdicts() if v["rule"] != "marker"}
    return "violation" not in told.values(), f"a message that was in time gave {told}"


run(steps, prepare, nodes=2)
