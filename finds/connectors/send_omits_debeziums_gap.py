#!/usr/bin/env python3
"""Promised: `check` and `send` read Debezium's changes alike, and a snapshot is a gap.

A connector misses the capture of h1, and takes a new snapshot, whose row shows it captured.
The cluster must give the verdicts that `check` gives. With `control` the capture is in the file,
in place of the snapshot.
"""

import json
import subprocess

from rig import CONTROL, eventually, run, short

RULES = """event hold from "holds"(hold: key from "row.id", op: text) if op == "c"
event capture from "holds"(hold: key from "row.id", op: text) if op == "u"
rule settled per hold { expect hold followed by capture within 3s }"""


def change(ms, op, key, status):
    source = {"connector": "postgresql", "name": "shop", "table": "holds", "lsn": ms,
              "ts_ms": 1_700_000_000_000 + ms, "snapshot": "last" if op == "r" else "false"}
    return json.dumps({"op": op, "after": {"id": key, "status": status}, "source": source})


def test(rig):
    rig.up(RULES)
    trace = rig.folder / "changes.jsonl"
    trace.write_text("\n".join([
        change(0, "c", "h1", "held"), change(2000, "u" if CONTROL else "r", "h1", "captured"),
        change(8000, "c", "planted", "held"), change(12000, "u", "planted", "captured")]))
    checked = subprocess.run(
        ["./slicewatch", "check", rig.folder / "test.rules", "--events", trace, "--debezium",
         "--json"], capture_output=True, text=True).stdout
    expected = short(map(json.loads, checked.splitlines()))
    try:
        rig.command("send", trace, "--live", "--debezium")
    except RuntimeError as refusal:
        if CONTROL or "may lack changes" not in str(refusal):
            raise
        return not eventually(rig.verdicts, 6), "refused, so there must be no verdict"
    assert eventually(lambda: "violation planted" in short(rig.verdicts()), 20), "none planted"
    got = short(rig.verdicts())
    return set(got) == set(expected), f"check gives {expected}, and send {got}"


run(test)
