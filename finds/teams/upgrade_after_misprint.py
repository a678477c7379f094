#!/usr/bin/env python3
"""A cluster that 0.2.0 has stopped over a misprinted `-(5)` goes on after the upgrade.

Case `release`: 0.2.0 is stopped as in old_change_recompiled_stops_all_nodes.py, and this build is
then started on its folders. Control: the upgrade comes before the edits that would stop it.
"""

import contextlib
import os
import time

from rig import CONTROL, cluster, need, run, say, until

OWN = os.getcwd()
LEDGER = "event pay(account: key)\nrule once per account { expect pay at most once in any 1h }\n"
LEDGER += "".join(f"# the ledger's notes, line {line}\n" for line in range(2000))
CARDS = """event swipe(card: key, n: int) if n > -(5)
rule once per card { expect swipe at most once in any 1h }"""
EVENTS = [{"event": "swipe", "card": "c1", "n": 1}, {"event": "pay", "account": "a1"}]


def upgrade(c):
    for node in range(3):
        c.kill(node)
    os.chdir(OWN)
    for node in range(3):
        c.start_node(node)
    until(c.is_settled, 40)


def main():
    os.chdir(need(os.environ.get("RELEASED"), "RELEASED names no checkout of 0.2.0"))
    with cluster() as c:
        c.team("ledger")
        c.team("cards")
        c.apply(LEDGER, who="ledger")
        c.apply(CARDS, who="cards")
        c.send(*EVENTS, *[{"event": "swipe", "card": f"twice{n // 2}", "n": 1} for n in range(60)])
        need(until(lambda: len(c.violations()) == 30, 60), "the rule gave no violations at first")
        if CONTROL:
            upgrade(c)
        for edit in range(7):
            if len(c.live()) == 3:
                c.try_apply(LEDGER + f"# edit {edit}\n", who="ledger")
        time.sleep(5)
        if not CONTROL:
            need(len(c.live()) < 3, "0.2.0 did not stop")
            upgrade(c)
        until(lambda: c.live() and c.post(*EVENTS, timeout=15)[0] == 200, 30, 1)
        failed = set()

        def both_failed():
            repeats = [v for v in c.verdicts() if {"c1", "a1"} & set(v["binding"].values())]
            failed.update(each["rule"] for each in repeats)
            return len(failed) == 2

        with contextlib.suppress(RuntimeError):
            until(both_failed, 30, 1)
        say(*[line for line in c.log(0).splitlines() if "lacks" in line][-3:])
        return len(failed) == 2, f"{len(c.live())} nodes run; {len(failed)} of 2 rules saw a repeat"


run(main)
