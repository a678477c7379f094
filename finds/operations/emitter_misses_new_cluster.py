"""A node's kill makes no gap and withdraws no violation, also in a cluster that was restored
from a backup.

Twelve applications are each given one node's address. All nodes are lost, and a new cluster is
founded at the old addresses and restored. Every source is on time in it. Then each node in turn
is killed and started again.
Control: each application is given all three addresses.
"""

import collections
import time

from lab import CONTROL, RULES, judge, need, run, until

GROUPS = [f"g{i}" for i in range(12)]


def found(lab):
    for node in range(3):
        lab.start(node, "--bootstrap", lab.address(0, 1, 2), "--source-wait", "15s")
    need(
        until(lambda: len(lab.status(0).get("nodes", [])) == 3, 60) and lab.calm(),
        "the cluster did not start",
    )


def test(lab):
    found(lab)
    lab.apply(RULES)
    for i, group in enumerate(GROUPS):
        lab.java("capture", [group], lab.address() if CONTROL else lab.address(i % 3), wait=False)
    need(
        until(lambda: all("ready" in lab.log("capture-" + group) for group in GROUPS), 60),
        "the applications did not start",
    )
    lab.java("hold", GROUPS)
    need(lab.cli("backup", lab.folder / "sw.backup")[0] == 0, "no backup")
    lab.kill()
    lab.wipe(0, 1, 2)
    time.sleep(10)
    found(lab)
    need(
        until(lambda: lab.status().get("open_sources") == 24, 40),
        "the sources did not find the new cluster",
    )
    need(lab.cli("restore", lab.folder / "sw.backup")[0] == 0, "no restore")
    time.sleep(16)
    need(lab.calm(), lab.waits())
    earlier = {gap["id"] for gap in lab.get("/v1/gaps")["gaps"]}
    for node in range(3):
        lab.kill(node)
        time.sleep(5)
        lab.start(node)
        lab.cli("node", "can-stop", (node + 1) % 3, "--wait", quiet=True)
        time.sleep(5)
    time.sleep(12)
    gaps = [
        (gap["cause"], gap["from"][:4], "closed" if gap.get("until") else "open")
        for gap in lab.get("/v1/gaps")["gaps"]
        if gap["id"] not in earlier
    ]
    total = sum(
        map(
            collections.Counter,
            judge(lab.verdicts(), GROUPS, time.time() - 40, time.time() - 7).values(),
        ),
        collections.Counter(),
    )
    sources = lab.status()["open_sources"]
    return (
        sources == 24 and not gaps,
        f"24 sources are listed as {sources}; true violations {dict(total)}; new gaps "
        f"{sorted(set(gaps))}",
    )


run(test)
