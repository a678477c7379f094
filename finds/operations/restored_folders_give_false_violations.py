"""Folders that are copied while all nodes are stopped, and put back by the eight steps, make the
time since a gap.

Four nodes are stopped one after another with SIGTERM, as `systemctl stop` on each machine does.
The node that is left empty in step 2 held a lane in the last `status`. 100 holds are open at the
copy, and all are captured in time afterwards.
Control: the nodes are killed together for the copy, so that none hands its lanes over.
"""

import json
import os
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
    for node in (0, 1, 2):
        os.rename(lab.folder / f"copy{node}", lab.folder / str(node))
        lab.start(node)
    need(
        until(lambda: any("node 3" in wait and "[slicewatch" in wait for wait in lab.waits()), 40),
        "status never named the missing node",
    )
    say(lab.waits())
    for node in (0, 1, 2):
        code, text = lab.cli("node", "vouch", node, "--restored")
        if code == 2:
            return True, "the vouch was refused: " + text
    lab.start(3, "--join", lab.address())
    need(lab.calm(), lab.waits())
    time.sleep(max(3, held + 55 - time.time()))
    verdicts = lab.verdicts()
    lab.cli("gaps", "list")
    false = sum(v["verdict"] == "violation" for v in verdicts)
    return (
        not false,
        f"{false} false violations, {sum(bool(v.get('suspect')) for v in verdicts)} "
        f"suspects, {len(lab.get('/v1/gaps')['gaps'])} gaps",
    )


run(test)
