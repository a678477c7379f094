"""Twins of the two releases agree about an event that is dropped while its rule is in doubt.

The cluster starts on $RELEASED, and is upgraded and finalized. `control` drops no event.
"""

import os
import time

from rig import CONTROL, run, wait_for

RULES = """event watched(customer: key) event moved(customer: key, transfer: key)
rule reported per customer, transfer {
  state start { on watched -> watched }
  state watched { on watched -> watched  on moved -> due  after 30d -> done }
  state due { after 2d fail "not reported" -> done } }
"""


def prepare(cluster):
    cluster.new, cluster.launcher = cluster.launcher, os.environ["RELEASED"] + "/slicewatch"


def steps(cluster):
    def upgrade(node):
        cluster.nodes[node].terminate()
        cluster.nodes[node].wait()
        cluster.launcher = cluster.new
        cluster.start(node)
        cluster.settle()

    def errors():
        return sum(log.read_text().count("differ at") for log in cluster.folder.glob("*.log"))

    cluster.apply(RULES, fresh=True)
    upgrade(0)
    now = cluster.must("GET", "/v1/time")["time_ns"]
    cluster.post(query=f"source=quiet&incarnation=1&sequence=0&types=watched&promise={now}")
    wait_for(lambda: cluster.must("GET", "/v1/gaps")["gaps"], 40, "the silent source's gap")
    cluster.must("POST", "/v1/sources/retire", {"names": ["quiet"]})
    cluster.post(*({"event": "moved", "customer": f"c{n}", "transfer": "t", "lost": not CONTROL}
                   for n in range(20)))
    time.sleep(12)
    during = errors()
    upgrade(1)
    upgrade(2)
    cluster.command("upgrade", "finalize").check_returncode()
    time.sleep(5)
    before = errors()
    time.sleep(12)
    return not errors(), (f"nodes logged that twins differ {during} times "
                          f"beside one new node, and {errors() - before} times after finalize")


run(steps, prepare, options=["--source-wait", "5s"])
