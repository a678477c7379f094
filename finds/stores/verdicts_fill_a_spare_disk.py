"""Verdicts take no more of a disk than they leave free, and events flow with one node dead.

Three nodes. The verdict log is on two with 8 GiB free, and holds a few verdicts. The third has
600 MiB free. One holder is killed, and a rule goes on failing. Verdicts must give way before the
third node's lanes refuse events.
Control: the verdict log is empty at the kill.
"""

import json
import os
import shutil
import subprocess
import time

from lab import CONTROL, need, run, say, until

RULES = 'event boom(id: key)\nrule loud per id { state start { on boom fail "boom" } }\n'
MIB = 1 << 20


def test(lab):
    for node in range(3):
        (lab.folder / str(node)).mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-osize=8g", "none", lab.folder / str(node)])
    try:
        return scenario(lab)
    finally:
        for node in range(3):
            subprocess.run(["umount", "-l", lab.folder / str(node)])


def scenario(lab):
    lab.found(3, RULES)
    stays, goes = lab.status()["verdict_log"]["nodes"]
    short = 3 - stays - goes
    disk = lab.folder / str(short)

    def post(count):
        lines = (json.dumps({"event": "boom", "id": os.urandom(200).hex()}) for _ in range(count))
        return lab.call(stays, "POST", "/v1/events?on_arrival=true", "\n".join(lines), 15)[0] == 200

    def stored():
        return lab.get("/v1/retention", stays).get("bytes", 0) // MIB

    def free():
        return shutil.disk_usage(disk).free // MIB

    if not CONTROL:
        need(until(lambda: post(4000) and stored() > 80, 90, 0.1), "the log did not fill")
    size = shutil.disk_usage(disk).used + 600 * MIB
    subprocess.run(["mount", f"-oremount,size={size}", disk], check=True)
    time.sleep(5)
    lab.kill(goes)
    end, told = time.time() + 100, 0
    while time.time() < end:
        taken = post(2000)
        time.sleep(0.2)
        if time.time() > told + 10:
            told = time.time()
            say(f"{stored()} MiB of verdicts, {free()} MiB free, post taken: {taken}")
    time.sleep(10)
    flows = until(lambda: post(1), 20)
    say(lab.waits(stays), lab.get("/v1/retention", stays))
    held = sum(f.stat().st_size for f in (disk / "state/log/-2").rglob("*")) // MIB
    return (
        flows and held <= free(),
        f"verdicts take {held} MiB and leave {free()} MiB; events are accepted: {flows}",
    )


run(test)
