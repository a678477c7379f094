#!/usr/bin/env python3
"""Folders that are copied while all nodes are stopped, and put back by the steps of operations.md,
make the time since the copy a gap, so deadlines that were met since are only suspects.

A node that is stopped with SIGTERM first hands its lanes over, so in the copy it holds none.

  (no argument)  Five nodes.
  four           Four nodes, of which the first to stop is no voter.

With `control` the nodes are stopped for the copy all at once, by SIGKILL.
"""

import shutil
import signal
import sys
import time

from lab import CONTROL, PORT, CannotRun, main, say, sh, until

RULES = """event open(id: key)
event shut(id: key)
rule due per id { state start { on open -> armed }
  state armed { on shut -> done
                after 40s fail "not shut" -> done } }"""
COUNT = 20
NODES = 4 if "four" in sys.argv else 5


def scenario(lab):
    lab.memory = "512m"
    lab.found(NODES, "--source-wait", "10s", rules=RULES, together=True)

    def post(kind):
        body = "\n".join(f'{{"event":"{kind}","id":"k{n}"}}' for n in range(COUNT))
        if not until(
            lambda: (
                lab.call(
                    0, "POST", "/v1/events?on_arrival=true", body, headers={"Idempotency-Key": kind}
                )[0]
                == 200
            ),
            30,
        ):
            raise CannotRun(f"the {kind} events were not accepted")

    def choose():
        status = lab.status(0)
        holders = {holder for lane in status["lanes"] for holder in lane["nodes"]}
        return [
            node
            for node in reversed(status["nodes"])
            if node["id"] in holders and (NODES == 5 or not node["voter"])
        ]

    if not (chosen := until(choose, 40)):
        raise CannotRun("the last node was given no lane")
    first = int(chosen[0]["endpoint"].split(":")[1]) - PORT
    ids = {
        int(node["endpoint"].split(":")[1]) - PORT: node["id"] for node in lab.status(0)["nodes"]
    }
    rest = [node for node in range(NODES) if node != first]
    opened = time.time()
    post("open")
    say(
        f"status lists the lanes on {[lane['nodes'] for lane in lab.status(0)['lanes']]}. "
        f"Node {ids[first]} will stop first"
    )

    if CONTROL:
        lab.kill(first, *rest)
    else:
        for node in (first, *rest):
            lab.kill(node, how=signal.SIGTERM)
    for node in range(NODES):
        sh(f"cp -a '{lab.data(node)}' '{lab.data(node)}.copy'")
    for node in range(NODES):
        lab.start(node)
    post("shut")
    if time.time() - opened > 35:
        raise CannotRun("the cluster was too slow to meet the deadlines")
    say(f"all {COUNT} deadlines were met after {time.time() - opened:.0f} s of 40")

    lab.kill(*range(NODES), how=signal.SIGTERM)  # Step 1
    for node in range(NODES):  # Step 2
        shutil.rmtree(lab.data(node))
    for node in range(NODES):
        sh(f"cp -a '{lab.data(node)}.copy' '{lab.data(node)}'")
        sh(f"'{lab.home}/bin/slicewatch' node mark-restored '{lab.data(node)}'")  # Step 3
    time.sleep(max(0, opened + 41 - time.time()))
    for node in range(NODES):  # Step 4
        lab.start(node)

    def failures():
        return [v for v in lab.verdicts(rest[0]) if v["binding"]]

    if not until(lambda: len(failures()) >= COUNT, 70, 2) and not lab.verdicts(rest[0]):
        raise CannotRun(f"no verdict came after the restore: {lab.waits(rest[0])}")
    time.sleep(5)
    verdicts = lab.verdicts(rest[0])
    false = [v for v in verdicts if v["verdict"] == "violation"]
    gaps = sum(not v["binding"] for v in verdicts)
    return not false, (
        f"{len(false)} violations and {sum(bool(v.get('suspect')) for v in verdicts)} "
        f"suspects for {COUNT} deadlines that were met. "
        f"{gaps} gaps were reported."
    )


main(scenario)
