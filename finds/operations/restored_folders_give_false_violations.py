"""Folders that are copied while all nodes are stopped, and put back by the manual, make the
time since a gap.

Four nodes are stopped one after another with SIGTERM, as `systemctl stop` on each machine does.
100 holds are open at the copy, and all are captured in time afterwards.
Control: the nodes are killed together for the copy, so that none hands its lanes over.
"""

import json
import subprocess
import time

from lab import CONTROL, RULES, need, run, say, until


def post(lab, kind):
    body = "\n".join(json.dumps({"event": kind, "hold": f"h{i}"}) for i in range(100))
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
    lab.found(4, RULES.replace("4s", "50s"), "--source-wait", "5s")
    post(lab, "hold")
    held = time.time()
    need(lab.calm(), "status lists waits")
    lanes = [lane["nodes"] for lane in lab.status()["lanes"]]
    say("status lists these nodes for the lanes:", lanes)
    need(any(3 in nodes for nodes in lanes), "node 3 holds no lane")
    if CONTROL:
        lab.kill()
    for node in sorted(lab.nodes, reverse=True):
        lab.stop(node)
    for node in range(4):
        subprocess.run(["cp", "-a", lab.folder / str(node), lab.folder / f"copy{node}"], check=True)
    for node in range(4):
        lab.start(node)
    post(lab, "capture")
    need(time.time() < held + 45, "the captures came too late")
    say("all 100 holds were captured after %.0f of their 50 s" % (time.time() - held))

    lab.kill()
    lab.wipe(0, 1, 2, 3)
    lab.put_back(0, 1, 2, 3)
    need(lab.calm(), lab.waits())
    time.sleep(max(3, held + 55 - time.time()))
    verdicts = lab.verdicts()
    lab.cli("gaps", "list")
    false = sum(v["verdict"] == "violation" for v in verdicts)
    return (
        not false and sum(bool(v.get("suspect")) for v in verdicts) == 100,
        f"{false} false violations, {sum(bool(v.get('suspect')) for v in verdicts)} "
        f"suspects, {len(lab.get('/v1/gaps')['gaps'])} gaps",
    )


run(test)
