#!/usr/bin/env python3
"""An event's owner cannot edit it so as to break or change another team's rule.

Cases: `event` changes the event's `from`, `field` a field's `from`, and `newkey` adds a `new key`
that is untrue. Team cards and the senders change nothing. Control: the owner only edits a comment.
"""

import time

from rig import CONTROL, brief, case, cluster, need, run

CASE = case("event", "field", "newkey")
EVENTS = "event hold(hold: key, amount: int)\nevent capture(hold: key)\n"
EDITED = {
    "event": EVENTS.replace("capture(", 'capture from "captured"('),
    "field": EVENTS.replace("amount: int", 'amount: int from "cents"'),
    "newkey": EVENTS.replace("capture(hold: key", "capture(hold: new key"),
}[CASE]
RULE = {
    "event": "rule sound per hold { expect hold followed by capture within 2s }",
    "field": 'rule sound per hold { state start { on hold if amount > 5000 fail "too large" } }',
    "newkey": "rule sound per hold { expect capture only after hold within 1h }",
}[CASE]
HOLD = {"event": "hold", "hold": "h1", "amount": 90, "cents": 9000}


def main():
    with cluster() as c:
        c.team("ledger")
        c.team("cards")
        c.apply(EVENTS, who="ledger")
        if CASE == "newkey":
            c.send(HOLD)
        c.apply(RULE, who="cards")
        done = c.try_apply(EVENTS + "# a comment" if CONTROL else EDITED, who="ledger")
        print(done.stdout, done.stderr)
        need(done.returncode in (0, 2), "the owner's edit did not finish")
        c.send(*([] if CASE == "newkey" else [HOLD]), {"event": "capture", "hold": "h1"})
        time.sleep(6)
        print(*map(brief, c.verdicts()), sep="\n")
        false = c.violations("cards.sound")
        return (
            not false,
            f"ledger's edit exited with {done.returncode}; false violations of cards' rule: "
            f"{[brief(v) for v in false]}",
        )


run(main)
