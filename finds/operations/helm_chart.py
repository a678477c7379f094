"""The Helm chart, in a real API server with the real StatefulSet controller, and its pods'
command lines as processes.

zones    setting node.zones, as the table in kubernetes.md says, must not lose the cluster.
         Control: the upgrade sets node.replicas=4 instead.
update   a rolling update must not stop a node while another is down. Control: no node is down.
pace     a rolling update waits node.minReadySeconds between nodes.
forward  `kubectl port-forward`, which dials the pod's loopback, reaches a node. Control: the
         pod's own address is dialled.
priority the agent's pod is admitted where critical priority classes need a quota. Control: they
need none.
"""

import json
import subprocess
import sys
import time

from lab import CONTROL, NEW, RULES, Kubernetes, need, run, say, until


def install(lab, **values):
    lab.control_plane()
    lab.kubelet()
    need(lab.helm("install", **values) == 0, "helm install failed")
    need(
        until(lambda: len(lab.nodes) == 3, 30)
        and until(lambda: len(lab.status().get("nodes", [])) == 3, 60)
        and lab.calm(),
        "the cluster did not start",
    )
    lab.apply(RULES)


def hold(lab, name):
    return any(
        lab.call(
            pod,
            "POST",
            "/v1/events?on_arrival=true",
            json.dumps({"event": "hold", "hold": name}),
            3,
        )[0]
        == 200
        for pod in list(lab.nodes)
    )


def zones(lab):
    def seen():
        return {
            "cluster": lab.status().get("cluster"),
            "rules": len(lab.status().get("rules", [])),
            "violations": sum(v["verdict"] == "violation" for v in lab.verdicts() or []),
        }

    install(lab)
    need(
        all(hold(lab, f"h{i}") for i in range(10))
        and until(lambda: seen()["violations"] == 10, 20),
        "no violations",
    )
    before = seen()
    if lab.helm(
        "upgrade",
        **({"node.replicas": 4} if CONTROL else {"node.zones": "{a,b,c}", "node.replicas": 1}),
    ):
        return True, "helm refused the change"
    time.sleep(15)
    if not until(lambda: lab.nodes and hold(lab, "later") and lab.status().get("ready"), 60):
        return True, "the new pods wait, and found no second cluster"
    after = seen()
    return after["cluster"] == before["cluster"] and after["rules"] == 1 and after[
        "violations"
    ] >= 10, f"before {before}; afterwards events get 200 from {after}"


def update(lab):
    install(lab, **{"node.minReadySeconds": 10})
    time.sleep(12)
    if not CONTROL:
        say("the host of slicewatch-0 goes down")
        lab.held.add("slicewatch-0")
        lab.kill("slicewatch-0")
        time.sleep(25)
    need(until(lambda: hold(lab, "before"), 20), "the cluster took no event before the update")
    need(
        lab.helm("upgrade", image="slicewatch:b", **{"node.minReadySeconds": 10}) == 0,
        "helm upgrade failed",
    )
    began = taken = time.time()
    longest = 0
    while time.time() < began + 45:
        taken = time.time() if hold(lab, "during") else taken
        longest = max(longest, time.time() - taken)
        time.sleep(0.2)
    stopped = [pod for _, pod, what in lab.history if what == "deleted"]
    return longest < 10 and (
        CONTROL or set(stopped) <= {"slicewatch-0"}
    ), f"the update stopped {stopped}, and for {longest:.0f} s no node accepted an event"


def pace(lab):
    install(lab, **{"node.minReadySeconds": 25})
    time.sleep(27)
    lab.history.clear()
    lab.helm("upgrade", image="slicewatch:b", **{"node.minReadySeconds": 25})
    need(
        until(lambda: [what for _, _, what in lab.history].count("deleted") > 1, 90),
        "no second pod was stopped",
    )
    first, second = [at for at, _, what in lab.history if what == "deleted"][:2]
    return second - first > 25, f"the second pod was stopped {second - first:.0f} s after the first"


def forward(lab):
    install(lab)
    words = lab.nodes["slicewatch-0"].args
    pod = lab.api("GET", "/api/v1/namespaces/slicewatch/pods/slicewatch-0")
    if "--bind=0.0.0.0" in pod["spec"]["containers"][0]["args"]:
        return True, "the node listens on every address"
    if "port-forward" not in (NEW / "docs/kubernetes.md").read_text():
        return True, "the page no longer uses port-forward"
    target = lab.address("slicewatch-0") if CONTROL else "127.0.0.1:7400"
    done = subprocess.run(
        [words[0], "rules", "apply", lab.folder / "a.rules", "--cluster", target],
        env=lab.env,
        capture_output=True,
        text=True,
    )
    return (
        done.returncode == 0,
        f"rules apply --cluster {target} exits with {done.returncode}: "
        f"{' '.join(done.stderr.splitlines()[1:])}",
    )


def priority(lab):
    scope = {
        "scopeName": "PriorityClass",
        "operator": "In",
        "values": ["system-node-critical", "system-cluster-critical"],
    }
    version = {"apiVersion": "apiserver.config.k8s.io/v1"}
    limits = {
        **version,
        "kind": "ResourceQuotaConfiguration",
        "limitedResources": [] if CONTROL else [{"resource": "pods", "matchScopes": [scope]}],
    }
    (lab.folder / "admission").write_text(
        json.dumps(
            {
                **version,
                "kind": "AdmissionConfiguration",
                "plugins": [{"name": "ResourceQuota", "configuration": limits}],
            }
        )
    )
    lab.control_plane(f"--admission-control-config-file={lab.folder}/admission", controllers=False)
    need(lab.helm("install") == 0, "helm install failed")
    if (
        lab.api("GET", "/api/v1/namespaces/slicewatch/resourcequotas")["items"]
        or "priorityClass" in (NEW / "deploy/helm/slicewatch/values.yaml").read_text()
    ):
        return True, "the chart has a quota, or a value for the class"
    spec = lab.api("GET", "/apis/apps/v1/namespaces/slicewatch/daemonsets/slicewatch-agent")[
        "spec"
    ]["template"]["spec"]
    made = lab.api(
        "POST", "/api/v1/namespaces/slicewatch/pods", {"metadata": {"name": "agent"}, "spec": spec}
    )
    return made, "the agent's pod is " + (
        "admitted" if made else "refused, and no value changes its class"
    )


run(globals()[next((word for word in sys.argv[1:] if word != "control"), "zones")], Kubernetes)
