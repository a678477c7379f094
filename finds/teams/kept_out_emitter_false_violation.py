#!/usr/bin/env python3
"""No violation for a trace that kept the rule.

A Java service declares `capture` and `audit`, and its token allows only `capture`. Nodes read
its name and types, keep it out, and tell no lane. Control: the token allows both.
"""

import time

from rig import CONTROL, brief, cluster, run, say, standing


def main():
    with cluster("--source-wait", "5s") as c:
        c.apply(
            "event hold(hold: key)\nevent capture(hold: key)\nevent audit(id: key)\n"
            "rule sound per hold { expect hold followed by capture within 3s }"
        )
        c.issue("service", "emit", "--types", "capture,audit" if CONTROL else "capture")
        emit = c.java_service("service", "capture", "audit")
        time.sleep(3)
        c.send({"event": "hold", "hold": "h1"})
        time.sleep(1)
        say(emit("capture", "h1"))
        time.sleep(14)
        verdicts = c.verdicts()
        print(*map(brief, verdicts), sep="\n")
        false = standing(verdicts)
        return (
            not false,
            f"{len(false)} false violations, {len(verdicts) - len(false)} other verdicts, "
            f"warnings {c.status()['warnings']}",
        )


run(main)
