"""The verdict log's lost copy is rebuilt, and a drain ends, while some node has the room.

The log holds about 150 MiB, on two nodes with 8 GiB. The third has 600 MiB free. One holder
goes, and 12 s later a fourth node joins with 8 GiB.

kill   It is killed for good. The verdicts must get two copies again.
drain  It is drained. That must end, or be refused.
Control: every node has 8 GiB.
"""

import json
import os
import shutil
import subprocess
import sys
import time

from lab import CONTROL, need, run, say, until

RULES = 'event boom(id: key)\nrule loud per id { state start { on boom fail "boom" } }\n'
MIB = 1 << 20


def held(lab, node):
    words = ["du", "-sm", lab.folder / f"{node}/state/log/-2"]
    return int((subprocess.run(words, capture_output=True).stdout or b"0").split()[0])


def test(lab):
    for node in range(4):
        (lab.folder / str(node)).mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-osize=8g", "none", lab.folder / str(node)])
    try:
        return scenario(lab)
    finally:
        for node in range(4):
            subprocess.run(["umount", "-l", lab.folder / str(node)])


def scenario(lab):
    lab.found(3, RULES)

    def add():
        lines = (json.dumps({"event": "boom", "id": os.urandom(200).hex()}) for _ in range(4000))
        lab.call(0, "POST", "/v1/events?on_arrival=true", "\n".join(lines), 15)
        return lab.get("/v1/retention").get("bytes", 0) > 150 * MIB

    need(until(add, 90, 0.1) and lab.calm(), "the verdict log did not fill")
    stays, goes = lab.status()["verdict_log"]["nodes"]
    short = 3 - stays - goes
    if not CONTROL:
        size = shutil.disk_usage(lab.folder / str(short)).used + 600 * MIB
        subprocess.run(["mount", f"-oremount,size={size}", lab.folder / str(short)], check=True)
    time.sleep(5)
    if "drain" not in sys.argv:
        lab.kill(goes)
    elif lab.cli("node", "drain", goes, "--no-wait")[0] == 2:
        return True, "the drain was refused"
    time.sleep(12)
    lab.start(3, "--join", lab.address(stays))
    right = until(lambda: max(held(lab, short), held(lab, 3)) >= 150, 70)
    if "drain" in sys.argv:
        right = right and until(lambda: "draining" not in str(lab.waits(stays)), 30)
    say(lab.waits(stays), lab.status(stays)["warnings"])
    sizes = {node: held(lab, node) for node in range(4)}
    return right, f"node {goes} goes, node {short} is the short one; MiB of verdicts: {sizes}"


run(test)
