#!/usr/bin/env python3
"""A backtest of the rules in force gives the stored violations, and `events` shows what was
accepted.

An event gains a field that no rule reads. `apply` calls the rule `unchanged`, and the manual
says that sources "need not send it yet". Cases: `backtest` and `events`. Control: only a comment
is added.
"""

import json
import time

from rig import CONTROL, case, cluster, need, run, until

CASE = case("backtest", "events")
RULE = 'rule sound per id { state start { on pay if amount > %d fail "too large" } }\n'


def main():
    with cluster() as c:
        c.team("ledger")
        c.team("cards")
        c.must("retention", "--keep-events", "1h")
        c.apply("event pay(id: key, amount: int)", who="ledger")
        c.apply(RULE % 100, who="cards")
        time.sleep(4)
        c.send({"event": "pay", "id": "p1", "amount": 500})
        c.apply(
            "event pay(id: key, amount: int) # a comment"
            if CONTROL
            else "event pay(id: key, amount: int, channel: text)",
            who="ledger",
        )
        c.send({"event": "pay", "id": "p1", "amount": 600})
        need(
            until(lambda: len(c.violations()) == 2, 20),
            "the cluster did not give its two violations",
        )
        time.sleep(2)
        if CASE == "events":
            print(c.must("events", "sound", "id=p1", who="cards"))
            lines = [
                json.loads(line)
                for line in c.must("events", "sound", "id=p1", "--json", who="cards").splitlines()
            ]
            shown = [
                "lost" if line.get("lost") else line["fields"].get("amount")
                for line in lines
                if "fields" in line
            ]
            return shown == [
                "500",
                "600",
            ], f"two events of 500 and 600 were accepted and judged; events prints {shown}"
        done, found = c.backtest(who="cards")
        diff = c.cli("rules", "backtest", c.file("main.rules", RULE % 1000), "--diff", who="cards")
        print(done.stdout, done.stderr, diff.stdout, diff.stderr)
        return len(found) == 2 and diff.returncode == 1, (
            f"2 violations are stored; the backtest finds {len(found)} and exits with "
            f"{done.returncode};"
            f" --diff of a text that removes both exits with {diff.returncode}"
        )


run(main)
