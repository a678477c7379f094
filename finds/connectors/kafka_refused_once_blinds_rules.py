#!/usr/bin/env python3
"""Promised: a `kafka` that its token keeps out keeps its position, and goes on once it is let in.

The token has --types. The command is first started without --types, and is refused. It is at once
started again with them. The topic is empty meanwhile, so a later failure must be a violation.
With `control` the first start is left out.
"""

import time

import lab
from rig import CONTROL, eventually, run, short

RULES = """event hold(id: key) event capture(id: key)
rule captured per id { expect hold followed by capture within 2s }"""


def test(rig):
    brokers = lab.Lab()
    try:
        kafka = brokers.broker_alone({"payments": 1})
        rig.secure()
        rig.up(RULES)
        token = rig.folder / "token"
        rig.command("credentials", "issue", "emit", token, "--types=hold,capture",
                    "--key", rig.secrets / "node.credentials")
        words = ("./slicewatch", "kafka", "payments", "--bootstrap-server", brokers.brokers,
                 "--max-delay=1s", "--credentials", token)
        if not CONTROL:
            refused = rig.start(*words)
            print(refused.wait(60), refused.output()[-300:])
        rig.await_output(rig.start(*words, "--types=hold,capture"), "ready")
        time.sleep(10)
        kafka.send("payments", {"event": "hold", "id": "planted"})
        start = time.monotonic()
        eventually(lambda: "planted" in str(short(rig.verdicts())), 60)
        got = short(rig.verdicts())
        print(rig.command("sources"), rig.command("gaps", "list"))
        return "violation planted" in got, f"{got} after {time.monotonic() - start:.0f} s"
    finally:
        brokers.close()


run(test)
