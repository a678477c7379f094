#!/usr/bin/env python3
"""N4165: a drain ends, also if a node that stays has a slow disk.

One node of three takes 0.2 s for each sync, or no time in `control`. Another is drained, while the
cluster holds one event. It needs `cc`.
"""

import subprocess
import time

from rig import CONTROL, PORT, run

SLOW = r"""
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int slowly(long call, int file) {
  if (access(getenv("SLOW"), F_OK) == 0) usleep(200000);
  return syscall(call, file);
}
int fsync(int file) { return slowly(SYS_fsync, file); }
int fdatasync(int file) { return slowly(SYS_fdatasync, file); }
"""


def prepare(cluster):
    words = ["cc", "-shared", "-fPIC", "-o", cluster.folder / "slow.so", "-x", "c", "-"]
    subprocess.run(words, input=SLOW, text=True, check=True)
    folder = cluster.folder
    cluster.prefixes[2] = ["env", f"LD_PRELOAD={folder}/slow.so", f"SLOW={folder}/slow"]


def steps(cluster):
    cluster.apply('event e(k: key) rule r per k { state start { on e fail "e" } }')
    cluster.post({"event": "e", "k": "a"})
    if not CONTROL:
        (cluster.folder / "slow").touch()
    time.sleep(15)
    nodes = cluster.must("GET", "/v1/status")["nodes"]
    (leaving,) = (node["id"] for node in nodes if node["endpoint"].endswith(str(PORT + 1)))
    drain = [cluster.launcher, "node", "drain", str(leaving), "--cluster", cluster.addresses]
    start = time.monotonic()
    code = subprocess.run(["timeout", "75", *drain]).returncode
    print("leader, verdict log and lanes:", cluster.roles())
    print(cluster.must("GET", "/v1/status")["waits"])
    return code == 0, f"drain gave {code} after {time.monotonic() - start:.0f} s"


run(steps, prepare)
