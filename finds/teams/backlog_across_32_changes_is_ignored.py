#!/usr/bin/env python3
"""Running sources go on when `from` changes, and an accepted event is applied.

The ledger's posts may take 60 s. It changes a `from`, and then another team makes 33 edits. A
capture from before the ledger's change arrives in time, with the spelling of its own time.
Control: 3 edits.
"""

import time

from rig import CONTROL, brief, cluster, need, run

RULES = (
    "event hold(hold: key)\nevent capture%s(hold: key)\nrule sound per hold { expect hold "
    "followed by capture within 2s }"
)
DELAYED = "max_delay_ms=60000"


def main():
    with cluster() as c:
        c.team("ledger")
        c.team("cards")
        c.apply(RULES % "", who="ledger")
        c.send(query=DELAYED + "&types=hold,capture")
        time.sleep(1)
        held = c.now_ns()
        c.send({"event": "hold", "hold": "h1", "time": held}, query=DELAYED)
        time.sleep(3)
        c.apply(RULES % ' from "captured"', who="ledger")
        for edit in range(3 if CONTROL else 33):
            c.ok(
                "PUT",
                "/v1/rules",
                {"files": {"main.rules": f"event swipe(card: key) # edit {edit}"}},
                who="cards",
            )
        need(c.now_ns() - held < 58 * 10**9, "the edits took too long")
        status, answer = c.post(
            {"event": "capture", "hold": "h1", "time": held + 10**9}, query=DELAYED
        )
        time.sleep(max(0, 68 - (c.now_ns() - held) / 1e9))
        false = c.violations()
        return (
            not false,
            f"the capture got {status}, with ignored={answer.get('ignored')}; false "
            f"violations: {[brief(v) for v in false]}",
        )


run(main)
