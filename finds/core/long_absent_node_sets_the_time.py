#!/usr/bin/env python3
"""No clock that drifts makes a false violation, also across an outage.

Node 2 is down for two minutes while its machine runs on. The other two machines' clocks lose
1 ms a second, within the 1.25 that the product allows for. That stands for 100 minutes at 20 parts
in a million. They then reboot, and all three nodes start. Orders from before the reboot are settled
10 to 85 ms before their deadline. None may be a violation. In `control` node 2 runs until then.
"""

import os
import pathlib
import struct
import subprocess
import time
import uuid

from rig import CONTROL, run, wait_for

RULES = """
event opened(order: key)
event settled(order: key)
rule orders per order { expect opened followed by settled within 45s }
"""
HERE, MS, TIMER = pathlib.Path(__file__).parent, 10**6, 45 * 10**9
MOUNT = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'


def prepare(cluster):
    library, clocks, boot = (cluster.folder / name for name in ("clocks.so", "clocks", "boot"))
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, HERE / "clocks.c"], check=True)
    clocks.write_bytes(struct.pack("5q", 0, 0, -1000, time.monotonic_ns(), 0))
    boot.write_text(f"{uuid.uuid4()}\n")
    for n in (0, 1):
        cluster.prefixes[n] = ["unshare", "--mount", "sh", "-c", MOUNT, boot]
        cluster.prefixes[n] += ["env", f"LD_PRELOAD={library}", f"CLOCKS={clocks}"]


def emit(cluster, event, schedule):
    """Runs a new process that emits at these times, and returns when each event truly was."""
    lib = cluster.launcher.parent.parent / "lib"
    jars = [str(jar) for name in ("emitter", "wire") for jar in lib.glob(f"slicewatch-{name}-*")]
    app = subprocess.Popen(
        ["java", "-XX:TieredStopAtLevel=1", "-cp", ":".join(jars), HERE / "Orders.java", event],
        env={**os.environ, "SLICEWATCH_CLUSTER": cluster.addresses},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    cluster.others.append(app)
    app.stdout.readline()
    lines = app.communicate("".join(f"{at}\n" for at in schedule()), 90)[0].splitlines()
    return [tuple(map(int, line.split())) for line in lines]


def steps(cluster):
    cluster.apply(RULES)
    time.sleep(3)
    if not CONTROL:
        cluster.kill(2)
    time.sleep(115)
    opened = emit(
        cluster, "opened", lambda: [time.monotonic_ns() + n * 200 * MS for n in range(17)]
    )
    cluster.kill(*cluster.nodes)
    (cluster.folder / "boot").write_text(f"{uuid.uuid4()}\n")
    for n in range(3):
        cluster.start(n)
    wait_for(lambda: cluster.call("GET", "/readyz")[0] == 200, 35, "the restart")
    due = [at + TIMER - (10 + 5 * n) * MS for n, (at, _) in enumerate(opened[:16])]
    settled = emit(cluster, "settled", lambda: due)
    spare = {str(n): (opened[n][0] + TIMER - at) // MS for n, (_, at) in enumerate(settled)}
    if sum(ms > 0 for ms in spare.values()) < 8:
        raise RuntimeError(f"the orders were not settled in time: {spare}")

    def verdicts():  # Order 16 is never settled.
        found = cluster.verdicts()
        return any(v["binding"] == {"order": "16"} for v in found) and found

    found = wait_for(verdicts, 40, "the last order's verdict")
    failed = [v["binding"]["order"] for v in found if v["verdict"] == "violation"]
    false = sorted(spare[order] for order in failed if spare.get(order, 0) > 0)
    gaps = {gap["cause"] for v in found for gap in v.get("gaps", [])}
    return not false, f"{len(false)} false violations, with {false} ms to spare; gaps: {list(gaps)}"


run(steps, prepare, options=["--source-wait", "5s"])
