#!/usr/bin/env python3
"""A backtest's start is a gap unless `--fresh`, and `gaps dismiss --all` covers only the gaps
logged by then.

A hold comes before `--since`, and its capture after it. In between, an operator dismisses the
cluster's gaps.
Control: no dismissal.
"""

import time

from rig import CONTROL, brief, cluster, need, run, text_of


def main():
    with cluster() as c:
        c.team("cards")
        c.must("retention", "--keep-events", "1h")
        rule = "rule sound per hold { expect capture only after hold within 1h }"
        c.apply("event hold(hold: key)\nevent capture(hold: key)\n" + rule, who="cards")
        time.sleep(4)
        c.send({"event": "hold", "hold": "h1"})
        time.sleep(3)
        since = text_of(c.now_ns())
        time.sleep(1)
        if not CONTROL:
            c.must("gaps", "dismiss", "--all")
        time.sleep(3)
        c.send({"event": "capture", "hold": "h1"})
        time.sleep(3)
        done, false = c.backtest("--since", since, who="cards")
        need(not c.violations(), "the cluster itself gave a violation")
        return (
            not false,
            f"the backtest exits with {done.returncode}; its false violations: "
            f"{[brief(v) for v in false]}",
        )


run(main)
