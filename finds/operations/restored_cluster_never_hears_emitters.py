"""After a copy of the data folders is put back, running emitters are heard again.

After the copy, two machines are replaced in the usual way (join, then drain), which leaves the
cluster with two more lanes. Applications start. The copies are then put back by the manual,
with the applications running.
Control: no machine is replaced between the copy and the restore.
"""

import collections
import subprocess
import time

from lab import CONTROL, RULES, judge, need, run, say, until

GROUPS = [f"g{i}" for i in range(20)]


def test(lab):
    lab.found(3, RULES, "--source-wait", "6s")
    lab.stop()
    for node in range(3):
        subprocess.run(["cp", "-a", lab.folder / str(node), lab.folder / f"copy{node}"], check=True)
    for node in range(3):
        lab.start(node)
    need(lab.calm(), lab.waits())
    if not CONTROL:
        lab.join(3)
        lab.join(4)
        until(lambda: len(lab.status()["lanes"]) == 5, 25)
        need(lab.cli("node", "drain", 1, 2)[0] == 0, "the drain failed")
        lab.stop(1, 2)
    say("lanes:", len(lab.status()["lanes"]))
    apps = [lab.java(role, GROUPS, lab.address(0, 1, 2)) for role in ("capture", "hold")]
    time.sleep(3)

    lab.stop()
    lab.wipe(0, 1, 2, 3, 4)
    lab.put_back(0, 1, 2)
    need(lab.calm(), lab.waits())
    since = time.time() + 8
    time.sleep(30)
    total = sum(
        map(collections.Counter, judge(lab.verdicts(), GROUPS, since, time.time() - 7).values()),
        collections.Counter(),
    )
    status = lab.status()
    lab.finish(apps[0])
    say([line for line in lab.log("capture-g0").splitlines() if "no primary" in line][-1:])
    return not total["false"] and not total["missing"], (
        f"{status['open_sources']} of 40 sources are heard, {total['false']} false "
        f"violations stand, {total['missing']} true ones have no verdict; "
        f"waits {lab.waits()[:1] if status['waits'] else []}, warnings {status['warnings']}"
    )


run(test)
