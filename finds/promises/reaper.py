#!/usr/bin/env python3
"""The reaper retires just the sources that docs/kubernetes.md names, on a real API server."""

import datetime
import signal
import sys
import time

sys.path.insert(0, "finds/operations")
from lab import NEW, RULES, Kubernetes, need, run, until  # noqa: E402

PODS = "/api/v1/namespaces/default/pods"
LEASES = "/apis/coordination.k8s.io/v1/namespaces/kube-node-lease/leases"
RETIRED = ["deleted", "failed", "renewed"]
KEPT = ["unrenewed", "terminating", "foreign", "heard"]


def test(lab):
    lab.control_plane(controllers=False)
    lab.found(3, RULES)
    boot = open("/proc/sys/kernel/random/boot_id").read().strip()
    agents = {}
    for name in RETIRED + KEPT:
        head = {"metadata": {"name": name}}
        lab.api("POST", "/api/v1/nodes", {**head, "status": {"nodeInfo": {"bootID": boot}}})
        lab.api("POST", LEASES, {**head, "spec": {"holderIdentity": name}})
        pod = lab.api("POST", PODS, {**head, "spec": {
            "nodeName": name, "containers": [{"name": "app", "image": "app"}]}})
        place = f"{'other' if name == 'foreign' else 'prod'}/{name}/{pod['metadata']['uid']}"
        agents[name] = lab.agent(name, SLICEWATCH_PLACE=place)
        lab.python("capture", name, host=name)
    for twin in "reaper", "twin":
        lab.spawn(twin, NEW / "slicewatch", "reaper", "--kubernetes", "prod", "--kubeconfig",
                  lab.kubeconfig, "--cluster", lab.address())
    need(until(lambda: "asking" in lab.log("reaper"), 60), lab.log("reaper"))
    for name in set(agents) - {"heard"}:
        agents[name].send_signal(signal.SIGSTOP)
    for name in "deleted", "foreign", "heard":
        lab.api("DELETE", f"/api/v1/nodes/{name}")
    lab.api("PATCH", PODS + "/failed/status", {"status": {"phase": "Failed"}})
    for name, grace in ("renewed", 0), ("unrenewed", 0), ("terminating", 300):
        lab.api("DELETE", f"{PODS}/{name}", {"gracePeriodSeconds": grace})
    for _ in range(4):
        time.sleep(10)
        now = datetime.datetime.now(datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
        for name in "renewed", "terminating":
            lab.api("PATCH", f"{LEASES}/{name}", {"spec": {"renewTime": now}})
    left = {s["name"].removeprefix("capture-") for s in lab.get("/v1/sources")["sources"]}
    return left == set(KEPT), f"still open: {sorted(left)}"


run(test, Kubernetes)
