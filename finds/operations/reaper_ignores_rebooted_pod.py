"""With a sidecar, a lost host is a gap that the reaper ends.

It runs against a real API server, and the script plays the kubelet. A host crashes, and is back
before its pods are evicted. So the pod keeps its UID, and loses its spool. Control: the pod is
evicted.
"""

import datetime
import shutil
import time
import uuid

from lab import CONTROL, NEW, RULES, Kubernetes, judge, need, run, until

PODS, LEASES = (
    "/api/v1/namespaces/default/pods",
    "/apis/coordination.k8s.io/v1/namespaces/kube-node-lease/leases",
)


def renew(lab, times):
    for _ in range(times):
        now = datetime.datetime.now(datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
        need(lab.api("PATCH", LEASES + "/host-1", {"spec": {"renewTime": now}}), "no lease")
        time.sleep(10)


def set_up(lab):
    lab.control_plane(controllers=False)
    lab.found(3, RULES)
    boot = open("/proc/sys/kernel/random/boot_id").read().strip()
    need(
        lab.api(
            "POST",
            "/api/v1/nodes",
            {"metadata": {"name": "host-1"}, "status": {"nodeInfo": {"bootID": boot}}},
        ),
        "no node",
    )
    need(
        lab.api(
            "POST", LEASES, {"metadata": {"name": "host-1"}, "spec": {"holderIdentity": "host-1"}}
        ),
        "no lease",
    )
    pod = lab.api(
        "POST",
        PODS,
        {
            "metadata": {"name": "pay"},
            "spec": {"nodeName": "host-1", "containers": [{"name": "app", "image": "app"}]},
        },
    )
    lab.api("PATCH", PODS + "/pay/status", {"status": {"phase": "Running"}})
    lab.spawn(
        "reaper",
        NEW / "slicewatch",
        "reaper",
        "--kubernetes",
        "prod",
        "--kubeconfig",
        lab.kubeconfig,
        "--cluster",
        lab.address(),
    )
    need(until(lambda: "asking" in lab.log("reaper"), 40), lab.log("reaper"))
    return "prod/host-1/" + pod["metadata"]["uid"]


def reboot(lab):
    place = set_up(lab)
    old = [lab.agent("pod", SLICEWATCH_PLACE=place), lab.python("capture", "old", host="pod")]
    for process in old:
        process.kill()
        process.wait()
    shutil.rmtree(lab.spools / "pod")
    lab.api(
        "PATCH",
        "/api/v1/nodes/host-1/status",
        {"status": {"nodeInfo": {"bootID": str(uuid.uuid4())}}},
    )
    if CONTROL:
        lab.api("DELETE", PODS + "/pay", {"gracePeriodSeconds": 0})
    lab.agent("pod", SLICEWATCH_PLACE=place if not CONTROL else "prod/host-2")
    lab.python("capture", "new", host="pod")
    lab.java("hold", ["new"])
    renew(lab, 7)
    silent = [
        source["name"]
        for source in lab.get("/v1/sources")["sources"]
        if source["name"] == "capture-old"
    ]
    seen = judge(lab.verdicts(), ["new"], time.time() - 27, time.time() - 7)["new"]
    return (
        not silent,
        f"70 s and seven renewals after the reboot, {lab.waits() or 'nothing waits'}; the "
        f"latest true violations: {seen}",
    )


run(reboot, Kubernetes)
