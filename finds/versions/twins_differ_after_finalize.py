"""Twins agree after all nodes are killed inside `upgrade finalize`, while rules are in doubt.

This runs the load and checker of finds/clocks/examples_under_faults.py, with bounds of 5 ms, on a
cluster that starts on the release in $RELEASED. `control` kills all nodes and does not finalize.
"""

import os
import pathlib
import signal
import sys
import threading
import time
import types

CONTROL = "control" in sys.argv
FAULTS = "drop,up,newcomer,dismiss,up,retire,again,up,finalize,dismiss,kill"
sys.argv[1:] = FAULTS, "2", "0", "1000"
sys.path.insert(0, "finds/clocks")
text = pathlib.Path("finds/clocks/examples_under_faults.py").read_text()
load = types.ModuleType("load")
exec(text.rpartition("\nrun(")[0].replace("error_ms=0", "error_ms=5"), vars(load))
usual_fault, old_nodes = load.fault, [0, 1, 2]


def prepare(cluster):
    cluster.new, cluster.launcher = cluster.launcher, os.environ["RELEASED"] + "/slicewatch"


def fault(cluster, bridges, kind):
    if kind not in ("up", "finalize"):
        return usual_fault(cluster, bridges, kind)
    node, cluster.launcher = old_nodes.pop(0) if old_nodes else 0, cluster.new
    load.command(cluster, "node", "can-stop", load.ids(cluster)[node], "--wait")
    if kind == "up":
        cluster.nodes[node].terminate()
        cluster.nodes[node].wait()
        cluster.start(node)
        return load.wait_for(lambda: cluster.call("GET", "/readyz", node=node)[0] == 200, 60, kind)
    leader, _, lanes = cluster.roles()
    # A paused lane cannot mark the change, which so stays pending.
    slow = next((lane[0] for lane in lanes if lane[0] != leader), lanes[0][1])
    cluster.nodes[slow].send_signal(signal.SIGSTOP)
    if not CONTROL:
        order = "POST", "/v1/upgrade/finalize", {}, leader
        threading.Thread(target=cluster.call, args=order, daemon=True).start()
    time.sleep(0.35)
    usual_fault(cluster, bridges, "outage")
    load.wait_for(lambda: cluster.must("GET", "/v1/status").get("level") == 2 - CONTROL, 60, kind)


load.fault = fault
load.run(load.steps, prepare, options=["--source-wait", "5s"])
