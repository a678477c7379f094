#!/usr/bin/env python3
"""A token that is limited to some types leaves other teams' rules exact.

bridge  The ledger's bridge "outbox" pauses. Another team's bridge, whose token allows only
        `swipe`, has the
        same name. That ends the wait for the ledger's captures. Control: it has another name.
resume  A team resumes a rule that an operator suspended. Control: the team suspended it itself.
"""

import time

from rig import CONTROL, brief, case, cluster, need, run, text_of

CASE = case("bridge", "resume")


def bridge(c):
    c.issue("ledger-bridge", "emit", "--types", "hold,capture")
    c.issue("cards-bridge", "emit", "--types", "swipe")
    c.apply("event swipe(card: key)", who="cards")

    def relay(who, name, run, sequence, promise, *events, more=""):
        types = "swipe" if who == "cards" else "hold,capture"
        query = f"source={name}&incarnation={run}&sequence={sequence}&types={types}&promise={text_of(promise)}{more}"  # noqa: E501
        return c.post(*events, query=query, who=f"{who}-bridge")

    need(relay("ledger", "outbox", "a", 0, c.now_ns())[0] == 200, "the bridge did not start")
    held = c.now_ns()
    hold = {"event": "hold", "hold": "h1", "time": held}
    need(
        relay("ledger", "outbox", "a", 0, held, hold, more="&close=pause")[0] == 200,
        "the bridge did not pause",
    )
    for _ in range(32):
        relay("cards", "swipes" if CONTROL else "outbox", "b", 0, c.now_ns())
        time.sleep(0.25)
    false = c.violations()
    capture = {"event": "capture", "hold": "h1", "time": held + 10**9}
    status, answer = relay("ledger", "outbox", "c", 0, c.now_ns(), capture, more="&close=true")
    return not false and status == 200, (
        f"false violations during the pause: {[brief(v) for v in false]}; the successor's "
        f"backlog got {status} {answer.get('refused', '')}"
    )


def resume(c):
    c.must("rules", "suspend", "ledger.sound", who="ledger" if CONTROL else "admin")
    done = c.cli("rules", "resume", "sound", who="ledger")
    return done.returncode == (
        0 if CONTROL else 2
    ), f"the team's resume exits with {done.returncode}: {done.stdout}{done.stderr}"


def main():
    with cluster() as c:
        c.team("ledger")
        c.team("cards")
        rule = "rule sound per hold { expect hold followed by capture within 3s }"
        c.apply("event hold(hold: key)\nevent capture(hold: key)\n" + rule, who="ledger")
        return globals()[CASE](c)


run(main)
