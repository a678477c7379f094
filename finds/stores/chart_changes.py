"""Changes to an installed chart, in a real API server with the real StatefulSet controller.

zones    Three nodes with no zone move to three zones of one node each, as kubernetes.md says:
         the new zones are added, and "" stays in the list. No undrained node may be stopped.
         Control: node.replicas stays 3, and only the StatefulSets are looked at.
release  The chart of the last release (in $RELEASED) is upgraded to this one. With `patch`, as
         Helm 3 does it. Control: this chart is installed to begin with.
"""

import json
import os
import subprocess
import sys
import time

from lab import CONTROL, NEW, RULES, Kubernetes, need, run, say, until

SETS = "/apis/apps/v1/namespaces/slicewatch/statefulsets"


def helm(lab, verb, root, *options):
    done = subprocess.run(
        ["helm", f"--kubeconfig={lab.kubeconfig}", "-n", "slicewatch", verb, "slicewatch"]
        + [f"{root}/deploy/helm/slicewatch", "--create-namespace", "--set=kubernetesName=prod"]
        + ["--set=image=slicewatch:a,node.cores=1,node.memory=1Gi", *options],
        env={**os.environ, "HOME": str(lab.folder)},
        capture_output=True,
        text=True,
    )
    say("$ helm", verb, *options, "->", done.returncode, done.stderr.strip())
    return done


def takes_events(lab):
    event = json.dumps({"event": "hold", "hold": "h"})
    return any(
        lab.call(pod, "POST", "/v1/events?on_arrival=true", event, 3)[0] == 200
        for pod in list(lab.nodes)
    )


def zones(lab):
    lab.control_plane()
    lab.kubelet()
    need(helm(lab, "install", NEW).returncode == 0, "helm install failed")
    need(until(lambda: len(lab.nodes) == 3, 30) and lab.calm(90), "the cluster did not start")
    lab.apply(RULES)
    need(until(lambda: takes_events(lab), 20), "no event was taken")
    if CONTROL:
        lab.held.update(f"slicewatch-{zone}-{n}" for zone in "abc" for n in range(3))
    wanted = '--set-json=node.zones=["","a","b","c"]', f"--set=node.replicas={3 if CONTROL else 1}"
    if helm(lab, "upgrade", NEW, *wanted).returncode:
        return True, "helm refused the change"
    time.sleep(20)
    works = until(lambda: takes_events(lab), 60)
    stopped = [pod for _, pod, what in lab.history if what == "deleted"]
    say(lab.waits())
    return works and not stopped, f"it stopped {stopped}; events are accepted: {works}"


def release(lab):
    old = NEW if CONTROL else need(os.environ.get("RELEASED"), "set RELEASED to the last release")
    lab.control_plane(controllers=False)
    usage = subprocess.run(["helm", "install", "-h"], capture_output=True, text=True).stdout
    how = ["--server-side=false"] if "--server-side" in usage and "patch" in sys.argv else []
    need(helm(lab, "install", old, *how).returncode == 0, "helm install failed")
    done = helm(lab, "upgrade", NEW, "--set=image=slicewatch:b", *how)
    spec = lab.api("GET", SETS + "/slicewatch")["spec"]
    image = spec["template"]["spec"]["containers"][0]["image"]
    return (
        done.returncode == 0 and image == "slicewatch:b",
        f"helm upgrade exits with {done.returncode}; nodes have {image}, {spec['updateStrategy']}",
    )


run(release if "release" in sys.argv else zones, Kubernetes)
