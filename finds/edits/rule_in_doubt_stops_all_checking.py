#!/usr/bin/env python3
"""N4105: 600 failures of one team's large rule do not hold up another rule's alert.

The rule has 1,000 states whose timers lead to each other, and its past is a gap.
The control applies it with --fresh.
"""

import time

from rig import CONTROL, run, wait_for

EVENTS = """event a(k: key) event b(k: key) event c(k: key) event hold(k: key)
rule other per k { state start { on hold fail "seen" } }"""


def state(n):
    timer = f"after {n + 60}m -> s{n * 3 % 999 + 1}" if n else ""
    lines = f'on a -> s{n % 999 + 1} on b -> s{n * 7 % 999 + 1} on c fail "c"'
    return f"state s{n} {{ {lines} {timer} }}\n"


def steps(cluster):
    def has_alert():
        return "seen" in str(cluster.call("GET", "/v1/verdicts/search?rule=other")[1])

    cluster.apply(EVENTS)
    cluster.post(*({"event": name, "k": "old"} for name in "abc"))
    cluster.must("POST", "/v1/teams/set", {"name": "cards"})
    text = "rule large per k { %s }" % "".join(map(state, range(1000)))
    body = {"files": {"main.rules": text}, "fresh": CONTROL}
    code, said = cluster.call("PUT", "/v1/rules?team=cards", body)
    assert code in (200, 400), said
    time.sleep(5)
    cluster.post(*({"event": name, "k": f"k{n}"} for n in range(600) for name in "abc"))
    start = time.monotonic()
    while cluster.call("POST", "/v1/events?on_arrival=true", '{"event":"hold","k":"h"}')[0] != 200:
        time.sleep(0.5)
        if time.monotonic() > start + 40:
            return False, "no post was accepted for 40 s"
    wait_for(lambda: has_alert() or time.monotonic() > start + 40, 90, "the alert")
    delay = time.monotonic() - start
    return delay < 15, f"apply got {code}. Waited {delay:.0f} s, of at most 40, for the other alert"


run(steps, nodes=2)
