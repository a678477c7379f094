#!/usr/bin/env python3
"""Doubt ends on dismissal, and what an inconclusive verdict says to do ends it.

A `look-up:` verdict says to run `slicewatch gaps dismiss ID`. That command exits with 2: "there
is no gap ID".

  control  The rule uses no look-up, and the command in its verdict works.
"""

import re

from rig import CONTROL, MS, S, cluster, run, show

RULES = """
event opened(user: key, login: key)
event closed(login: key) with user from last opened by login within 30d
rule once per %s { expect closed at most once }
"""


def main():
    with cluster() as running:
        running.apply(RULES % ("login" if CONTROL else "user"))
        start = running.now() + 600 * MS
        running.send("web", dict(event="opened", user="u1", login="l1", time=start), error_ms=50)
        running.send(
            "auth", dict(event="closed", login="l1", time=start + MS, lost=CONTROL), error_ms=50
        )
        running.judged(start + S)
        verdicts = running.verdicts()
        show(verdicts)
        for gap in {
            gap
            for each in verdicts
            for gap in re.findall(r"gaps dismiss (\w+)", each.get("reason", ""))
        }:
            done = running.cli("gaps", "dismiss", gap)
            print(done.stdout, end="")
            if done.returncode == 2:
                return f"the command that the verdict gives exits with 2: {done.stderr.strip()}"
            if done.returncode:
                raise RuntimeError(done.stderr)


run(main)
