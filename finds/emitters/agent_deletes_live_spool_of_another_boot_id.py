#!/usr/bin/env python3
"""An application and its agent need share only the folder and the user.

The Python service runs in a container that has a boot ID of its own, as LXC and systemd-nspawn
give. The agent takes its live spool for one from before a reboot, reports a `died` gap, and
deletes it unsent.

control: the container has the host's boot ID.
"""

import sys
import time
import uuid
from pathlib import Path

from rig import CONTROL, run, violations

BOOT = "/proc/sys/kernel/random/boot_id"

RULES = """
event charged(order: key)
rule once per order { expect charged at most once in any 1m }
"""

APP = """
import time
from slicewatch import Emitter
emitter = Emitter("shop", ["charged"])
print("watched:", emitter.wait_until_watched(5))
for _ in range(2):
    print("emit:", emitter.emit("charged", {"order": "o1"}))
    time.sleep(1)
print("close:", emitter.close(), "done")
"""


def test(rig):
    rig.up(RULES)
    rig.agent()
    own = rig.folder / "boot_id"
    own.write_text(Path(BOOT).read_text() if CONTROL else f"{uuid.uuid4()}\n")
    app = rig.start(
        "unshare",
        "--mount",
        "sh",
        "-c",
        f'mount --bind {own} {BOOT} && exec "$@"',
        "sh",
        sys.executable,
        "-u",
        "-c",
        APP,
    )
    output = rig.await_output(app, " done")
    print(output)
    time.sleep(3)
    verdicts = rig.verdicts()
    causes = sorted({gap["cause"] for v in verdicts for gap in v.get("gaps", [])})
    found = len(violations(verdicts))
    is_refused = "close: False" in output and "died" not in causes
    return found == 1 or is_refused, f"a double charge gave {found} violations, and gaps {causes}"


run(test)
