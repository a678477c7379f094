#!/usr/bin/env python3
"""Promised: `check` and `send` read Debezium's changes as `kafka` does, and blame no kept rule.

MariaDB gives only the second of a change. A hold at 0.95 s is captured at 2.05 s, and the rule
allows 1.5 s. The cases are `send` and `check`. With `control` the changes have milliseconds,
and an option says so.
Only the file in whole seconds may be refused, with no verdict, and with advice that works.
"""

import json
import subprocess

from rig import CASE, CONTROL, eventually, run, short

RULES = """event hold from "holds"(hold: key from "row.id", op: text) if op == "c"
event capture from "holds"(hold: key from "row.id", op: text) if op == "u"
rule settled per hold { expect hold followed by capture within 1500ms }"""


def change(ms, op, key):
    source = {"connector": "mariadb", "name": "shop", "table": "holds", "pos": ms,
              "ts_ms": 1_700_000_000_000 + (ms if CONTROL else ms // 1000 * 1000)}
    return json.dumps({"op": op, "after": {"id": key}, "source": source})


def judge(rig, trace, is_exact):
    options = ["--assume=no-xa,no-cascades,quick-commits" + ",exact-times" * is_exact]
    if CASE == "check":
        done = subprocess.run(
            ["./slicewatch", "check", rig.folder / "test.rules", "--events", trace, "--debezium",
             "--json", *options], capture_output=True, text=True)
        if done.returncode == 2 and not done.stdout:
            raise RuntimeError(done.stderr)
        return short(map(json.loads, done.stdout.splitlines()))
    rig.command("send", trace, "--live", "--debezium", *options)
    eventually(lambda: "violation planted" in short(rig.verdicts()), 20)
    return short(rig.verdicts())


def test(rig):
    rig.up(RULES)
    trace = rig.folder / "changes.jsonl"
    trace.write_text("\n".join([change(950, "c", "h1"), change(2050, "u", "h1"),
                                change(3500, "c", "planted"), change(9500, "u", "planted")]))
    try:
        got = judge(rig, trace, CONTROL)
    except RuntimeError as refusal:
        if CONTROL or "whole seconds" not in str(refusal) or "exact-times" not in str(refusal):
            raise
        assert not eventually(rig.verdicts, 6), "refused, so there must be no verdict"
        got = judge(rig, trace, True)
        return "violation planted" in got, f"refused, and then taken for exact: {got}"
    assert "violation planted" in got, got
    return "violation h1" not in got, got


run(test)
