#!/usr/bin/env python3
"""A team that stays over its `instances` quota is warned, and its dearest rule is suspended.

The rule remembers 5,000 keys for a day, against a quota of 100. It is `at most 257 times`, which
is kept as a window. Control: `at most 3 times`.
"""

import time

from rig import CONTROL, cluster, run, until


def main():
    with cluster() as c:
        c.team("cards", instances=100)
        c.apply(
            "event pay(card: key)\nrule sound per card "
            f"{{ expect pay at most {3 if CONTROL else 257} times in any 1d }}",
            who="cards",
        )
        c.send(*[{"event": "pay", "card": f"c{n}"} for n in range(5000)])
        time.sleep(10)
        used, warnings = c.ok("GET", "/v1/teams")["teams"][0]["used"], c.status()["warnings"]
        suspended = until(lambda: c.ok("GET", "/v1/rules/list")["rules"][0].get("suspended"), 90, 2)
        return bool(
            suspended
        ), f"5,000 keys are remembered; use {used}; warnings {warnings}; suspended: {suspended}"


run(main)
