#!/usr/bin/env python3
"""Promised: read.credentials are for subscribers, and `kafka-alerts` writes every verdict.

With `control` the command has the admin's token.
"""

import lab
from rig import CONTROL, eventually, run


def test(rig):
    brokers = lab.Lab()
    try:
        kafka = brokers.broker_alone({"verdicts": 1})
        rig.secure()
        rig.up('event bad(id: key) rule never per id { state start { on bad fail "bad" } }')
        rig.call("/v1/events", b'{"event":"bad","id":1}')
        assert eventually(rig.verdicts), "no verdict"
        token = rig.secrets / ("admin.credentials" if CONTROL else "read.credentials")
        command = rig.start("./slicewatch", "kafka-alerts", "verdicts", "--bootstrap-server",
                            brokers.brokers, "--credentials", token)
        eventually(lambda: kafka.read("verdicts") or command.poll() is not None)
        written = len(kafka.read("verdicts"))
        return written > 0, f"{written} written; status {command.poll()}: {command.output()!r}"
    finally:
        brokers.close()


run(test)
