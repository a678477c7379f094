"""Runs the load and checker of clocks/examples_under_faults.py on a cluster of $RELEASED.

Usage: examples_through_an_upgrade.py STEP,STEP,... SEED [EVENTS_A_SECOND [MEMORY]]
A step is one of that script's faults, or:

  up, down      One node is restarted on this release, or on the released one. With `!` it is killed
  all-up        All nodes are killed, and started on this release. `all-down` is the reverse
  finalize-HOW  HOW is calm, lag (sources are behind), or a fault while the change is pending:
                leader (killed), cut (the leader), apart (every link is cut) or all (killed)

$ERROR_MS is the events' error bound. With one, add the step `drop`, so that suspects are allowed.
"""

import os
import pathlib
import signal
import sys
import threading
import time
import types

sys.argv[3:] = "0", *(sys.argv[3:] or ["600"])
text = pathlib.Path("finds/clocks/examples_under_faults.py").read_text().rpartition("\nrun(")[0]
load = types.ModuleType("load")
exec(text.replace("error_ms=0", "error_ms=" + os.environ.get("ERROR_MS", "0")), vars(load))
load.EXACT |= {s for s in load.FAULTS if s.startswith(("up", "down", "all-", "finalize"))}
# Level 2 gives these rules new routes. No event plays both parts, so their meaning stays.
load.FILES["pairs.rules"] = """event passed(giver: key, taker: key)
rule through per w { expect no passed(w = giver) after passed(w = taker) for 307ms }
rule funded per w { expect passed(w = giver) only after passed(w = taker) within 2007ms }
rule onward per w { expect passed(w = taker) followed by passed(w = giver) within 3007ms }
"""
load.TYPES["passed"] = [("giver", "key"), ("taker", "key")]
usual_fault, usual_value, builds = load.fault, load.value, {}
OLD = os.environ["RELEASED"] + "/slicewatch"


def value(dice, name, kind, at):
    if name not in ("giver", "taker"):
        return usual_value(dice, name, kind, at)
    dice.wallet = (getattr(dice, "wallet", 0) + dice.randint(1, 3)) % 4
    return f"w{dice.wallet}"


def prepare(cluster):
    load.prepare(cluster)
    cluster.new, start = cluster.launcher, cluster.start

    def start_own_build(node, *options):
        cluster.launcher = builds.setdefault(node, OLD if node < 3 else cluster.new)
        start(node, *options)
        cluster.launcher = cluster.new

    cluster.start = start_own_build


def finalize(cluster, bridges, how):
    cluster.settle()
    leader, _, lanes = cluster.roles()
    # A paused lane cannot mark the change, which so stays pending.
    slow = next((lane[0] for lane in lanes if lane[0] != leader), lanes[0][1])
    if how == "lag":
        for bridge in bridges:
            bridge.stalled = time.monotonic() + 4
        time.sleep(2)
    elif how != "calm":
        cluster.nodes[slow].send_signal(signal.SIGSTOP)
    order = "POST", "/v1/upgrade/finalize", {}, leader
    request = threading.Thread(target=cluster.call, args=order, daemon=True)
    request.start()
    time.sleep(load.DICE.uniform(0.1, 0.35))
    load.say(f"  the request is open: {request.is_alive()}")
    if how == "all":
        usual_fault(cluster, bridges, "outage")
    elif how == "leader":
        cluster.kill(leader)
        cluster.start(leader)
    for node in {"cut": [leader], "apart": cluster.nodes}.get(how, []):
        cluster.cut([node], set(cluster.nodes) - {node})
    cluster.nodes[slow].send_signal(signal.SIGCONT)
    time.sleep(8)
    cluster.heal()
    cluster.settle()
    load.say(f"  level {cluster.must('GET', '/v1/status')['level']}")
    load.command(cluster, "upgrade", "finalize")
    load.wait_for(lambda: cluster.must("GET", "/v1/status")["level"] == 2, 60, "level 2")


def fault(cluster, bridges, kind):
    if not kind.startswith(("up", "down", "all-", "finalize")):
        return usual_fault(cluster, bridges, kind)
    load.say(kind)
    if kind.startswith("finalize"):
        return finalize(cluster, bridges, kind.partition("-")[2])
    build = cluster.new if "up" in kind else OLD
    nodes = [node for node in sorted(cluster.nodes) if builds[node] != build]
    if kind.startswith("all-"):
        builds.update(dict.fromkeys(nodes, build))
        return usual_fault(cluster, bridges, "outage")
    node = load.DICE.choice(nodes)
    load.command(cluster, "node", "can-stop", load.ids(cluster)[node], "--wait")
    cluster.nodes[node].send_signal(signal.SIGKILL if "!" in kind else signal.SIGTERM)
    cluster.nodes[node].wait()
    builds[node] = build
    cluster.start(node)
    load.wait_for(lambda: cluster.call("GET", "/readyz", node=node)[0] == 200, 90, kind)


load.fault, load.value = fault, value
if __name__ == "__main__":
    load.run(load.steps, prepare, options=["--source-wait", load.WAIT])
