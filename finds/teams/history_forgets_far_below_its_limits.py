#!/usr/bin/env python3
"""History keeps a million characters of replaced text for each team, and eight million in all.

100 other teams have one line each. Team cards removes a file of 100,000 characters by mistake,
another team makes three small edits, and cards rolls back. All replaced text together is about
100,000 characters. Control: 5 other teams.
"""

import json

from rig import CONTROL, cluster, run


def main():
    with cluster() as c:
        c.team("cards")
        c.team("ledger")
        others = [f"team{n}" for n in range(5 if CONTROL else 100)]
        for team in others:
            c.ok("POST", "/v1/teams/set", {"name": team})
        c.ok(
            "PUT",
            "/v1/rules",
            {"files": {f"@{team}/main.rules": f"event of_{team}(id: key)" for team in others}},
        )
        notes = "".join(f"# notes, line {line:05}\n" for line in range(5000))
        c.apply("event hold(hold: key)\n" + notes, who="ledger")
        good = json.loads(c.apply("event swipe(card: key)\n" + notes, "--json", who="cards"))[
            "change"
        ]
        c.must("rules", "remove", "main.rules", who="cards")
        for edit in range(3):
            c.apply(f"event hold(hold: key)\n{notes}# edit {edit}", who="ledger")
        done = c.cli("rules", "rollback", good, who="cards")
        return (
            done.returncode == 0,
            f"with {len(others) + 2} teams, the rollback exits with {done.returncode}: "
            f"{done.stderr}",
        )


run(main)
