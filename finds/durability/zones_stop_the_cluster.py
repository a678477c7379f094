#!/usr/bin/env python3
"""Events and alerts go on, with no operator, through one full disk and the loss of one of three
zones.

  full     Three nodes, in zones a, a and b. The disk of the one in b fills. The default.
  voters   Five nodes, in zones a, a, a, b and c. Zone a is lost.

With `control` the three nodes name no zone, and with `voters control` the five are in a, a, b, b
and c.
"""

import sys
import time

from lab import CONTROL, CannotRun, main, say, until

RULES = (
    "event arm(id: key)\nrule due per id { state start { on arm -> armed } state armed { after "
    '1s fail "due" -> done } }'
)
VOTERS = "voters" in sys.argv


def scenario(lab):
    zones = ("aabbc" if CONTROL else "aaabc") if VOTERS else "aab"
    lab.memory = "512m"
    for node, zone in enumerate(zones):
        lab.disk(node)
        lab.options[node] = ["--zone", zone] if VOTERS or not CONTROL else []
    lab.found(len(zones), rules=RULES, together=True)
    via = 4 if VOTERS else 0

    def alert_comes(name, seconds):
        end, body = time.time() + seconds, f'{{"event":"arm","id":"{name}"}}'
        return until(
            lambda: (
                lab.call(
                    via, "POST", "/v1/events?on_arrival=true", body, 5, {"Idempotency-Key": name}
                )[0]
                == 200
            ),
            seconds,
            1,
        ) and until(
            lambda: any(v["binding"].get("id") == name for v in lab.verdicts(via)),
            max(10, end - time.time()),
            1,
        )

    time.sleep(5)
    if not alert_comes("before", 20) or not lab.calm(via):
        raise CannotRun("the cluster gave no alert at its start")
    say("warnings before the fault:", lab.status(via).get("warnings"))
    if VOTERS:
        lab.kill(*(node for node, zone in enumerate(zones) if zone == "a"))
    else:
        lab.leave_room(2, 0)
    time.sleep(15)
    if alert_comes("after", 60):
        return True, "an event was accepted after the fault, and its alert came"
    return (
        False,
        f"75 s after the fault no event has been accepted and judged. Status: {lab.waits(via)[0]}",
    )


main(scenario)
