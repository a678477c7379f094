"""After a copy of the data folders is put back, the time since the copy is a gap, so no
false violation follows.

A rule file with new event types is applied after the copy, and 20 orders are approved. The
copies are put back by the manual, whose fifth step applies that file again. The 20 orders
are then shipped.
Control: the file is applied before the copy.
"""

import json
import subprocess
import time

from lab import CONTROL, RULES, need, run, say, until

ORDERS = """event approved(order: key)
event shipped(order: key)
rule approved_first per order { expect shipped only after approved within 1d }
"""


def post(lab, kind):
    body = "\n".join(json.dumps({"event": kind, "order": f"o{i}"}) for i in range(20))
    need(
        until(
            lambda: (
                lab.call(
                    1,
                    "POST",
                    f"/v1/events?source={kind}&incarnation=1&sequence=0&on_arrival=true",
                    body,
                )[0]
                == 200
            ),
            20,
        ),
        "no post was taken",
    )


def test(lab):
    lab.found(3, RULES, "--source-wait", "3s")
    if CONTROL:
        lab.apply(ORDERS, name="orders.rules")
    lab.kill()
    for node in range(3):
        subprocess.run(["cp", "-a", lab.folder / str(node), lab.folder / f"copy{node}"], check=True)
    for node in range(3):
        lab.start(node)
    need(lab.calm(), lab.waits())
    lab.apply(ORDERS, name="orders.rules")
    post(lab, "approved")

    lab.kill()
    lab.wipe(0, 1, 2)
    lab.put_back(0, 1, 2)
    need(lab.calm(), lab.waits())
    time.sleep(3)
    say(lab.apply(ORDERS, name="orders.rules"))
    post(lab, "shipped")
    until(lambda: sum(bool(v["binding"]) for v in lab.verdicts() or []) >= 20, 15)
    verdicts = [v for v in lab.verdicts() if v["rule"] == "approved_first"]
    false = sum(v["verdict"] == "violation" for v in verdicts)
    return (
        not false,
        f"{false} false violations, and {len(verdicts) - false} inconclusive verdicts of that rule",
    )


run(test)
