#!/usr/bin/env python3
"""An edit that would lose a live key is refused, and what breaks both texts is at least a suspect.

Rules wait 3 s for posts with `max_delay_ms`. An event is accepted 1.5 s after the edit was asked
for, and well before it takes effect. Cases: `edit` changes a rule with parents; `displace`
replaces a file by one that shares no rule with it. Control: the event is accepted 1.5 s before
the edit is asked for.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, case, cluster, need, ns_of, run, say

CASE = case("edit", "displace")
EVENTS = "event close(account: key)\nevent hold(account: key, hold: key)\n"
RULE = """rule sound per account, hold {
  var n: int = 0
  state start  { on close -> closed
                 on hold set n = 1 -> seen }
  state closed { on hold fail "closed"
                 after 1h -> done }
  state seen   { on hold if n >= 2 fail "a third hold" -> done
                 on hold set n = n + 1
                 after %s -> done }
}"""
OLD = RULE % "20s"
NEW = (
    RULE % "40s"
    if CASE == "edit"
    else "rule other per account { expect close at most once in any 1h }"
)
DELAYED = "max_delay_ms=3000"


def main():
    with cluster() as c, ThreadPoolExecutor() as pool:
        c.apply(EVENTS + OLD)
        c.send(query=DELAYED + "&types=close,hold")
        time.sleep(5)

        def hold():
            return c.send(
                {"event": "hold", "account": "a1", "hold": "h1", "time": c.now_ns()}, query=DELAYED
            )

        if CONTROL:
            first = hold()
            time.sleep(1.5)
        asked = pool.submit(c.call, "PUT", "/v1/rules", {"files": {"main.rules": EVENTS + NEW}})
        if not CONTROL:
            time.sleep(1.5)
            first = hold()
        status, answer = asked.result()
        say(status, answer)
        if status == 400:
            return True, "the edit was refused: " + answer["error"][:150]
        need(status == 200, "the edit got no answer")
        ahead = (ns_of(answer["effective"]) - ns_of(first["time"])) / 1e9
        if ahead < 0:
            return True, "the edit took effect before the instance began"
        return (
            False,
            f"the edit was applied ({answer['rules']}), though an accepted event had begun "
            f"an instance {ahead:.1f} s before",
        )


run(main)
