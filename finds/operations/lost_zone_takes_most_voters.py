"""With --zone and three zones or more, the loss of a whole zone is like that of one node, and
needs no operator.

Five machines: three in zone a, one in b and one in c, as when a cluster of three is extended to
two more zones. Zone a is killed.
Control: the same five are spread 2, 2 and 1.
"""

import json
import time

from lab import CONTROL, PORT, RULES, need, run, say, until

ZONES = "aabbc" if CONTROL else "aaabc"


def test(lab):
    lab.found(5, RULES, each=lambda node: ["--zone", ZONES[node]])
    time.sleep(10)
    calm = lab.calm(30)
    status = lab.status()
    told = [text for text in lab.waits() + status["warnings"] if "zone" in text]
    if told:
        return True, f"status warned beforehand: {told}"
    need(calm, lab.waits())
    voters = [
        ZONES[int(node["endpoint"].split(":")[1]) - PORT]
        for node in status["nodes"]
        if node["voter"]
    ]
    say("no waits and no warnings; the voters are in zones", voters)
    lab.kill(*[node for node in range(5) if ZONES[node] == "a"])
    if not until(lambda: lab.call(4, "GET", "/readyz")[0] == 200, 40):
        return (
            False,
            "40 s after zone a was lost, a post gets "
            f"{lab.call(4, 'POST', '/v1/events', json.dumps({'event': 'hold', 'hold': 'h'}), 15)[0]}: "  # noqa: E501
            f"{lab.waits()[0]}",
        )
    lab.call(4, "POST", "/v1/events?on_arrival=true", '{"event":"hold","hold":"h"}')
    return until(
        lambda: any(v["binding"] for v in lab.verdicts() or []), 40
    ), "the cluster took events again, and was asked for an alert"


run(test)
