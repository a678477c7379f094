"""A large post between the last restart and `upgrade finalize` leaves `status` true.

Alerts must go on, or else `status` must say that checking waits for `upgrade finalize`.
`control` sends the same events in 40 posts.
"""

import os
import time

from rig import CONTROL, run, wait_for

RULES = """event hold(account: key, hold: key) event close(account: key) event ping(id: key)
event release(hold: key, reason: text) if reason != ""
rule no_open_hold per account, hold {
  state start { on hold -> open }
  state open { on release -> done  on close fail "open" -> done  after 1h -> done } }
rule pinged per id { state start { on ping fail "pinged" } }"""


def prepare(cluster):
    cluster.new, cluster.launcher = cluster.launcher, os.environ["RELEASED"] + "/slicewatch"
    cluster.sizes = ["--memory", "1g", "--cores", "16"]


def steps(cluster):
    cluster.apply(RULES, fresh=True)
    cluster.kill(0, 1, 2)
    cluster.launcher = cluster.new
    for node in range(3):
        cluster.start(node)
    cluster.settle()
    size = 100 if CONTROL else 4000
    for first in range(0, 4000, size):
        cluster.post(*({"event": "release", "hold": n, "reason": os.urandom(475).hex()}
                       for n in range(first, first + size)))
    cluster.post({"event": "ping", "id": "p"})
    time.sleep(25)

    def has_alerted():
        return any(verdict["binding"] == {"id": "p"} for verdict in cluster.verdicts())

    went_on, waits = has_alerted(), cluster.must("GET", "/v1/status")["waits"]
    code = cluster.call("POST", "/v1/events?on_arrival=true", {"event": "ping", "id": "q"})[0]
    can_stop = cluster.command("node", "can-stop", 0).returncode
    cluster.command("upgrade", "finalize").check_returncode()
    wait_for(has_alerted, 60, "the alert after finalize")
    return went_on or "finalize" in str(waits), (
        f"before finalize the alert came: {went_on}, a post got {code}, "
        f"can-stop gave {can_stop}, and status listed {waits}")


run(steps, prepare, options=["--shards", "18", "--source-wait", "5s"])
