#!/usr/bin/env python3
"""A mute keeps the verdicts whose time lies in it from every destination, for good.

A rule is muted for 3 s. After that mute has ended it is muted again, while the first one's
verdicts are on their way. The webhook must get the violations from before and after the first
mute, and none from inside it. By default the verdicts are 10 s late because the posts state that
delay. With `webhook`, the receiver answers 503 with `Retry-After: 15`. `control` has no second
mute.
"""

import time

from rig import CASE, CONTROL, Webhook, run, wait_for

RULES = """
event alarm(name: key)
rule loud per name { window n = count(alarm) in any 1m  state start { on alarm if n < 2 fail "alarm" } }
"""  # noqa: E501


def steps(cluster):
    def alarm(*names):
        if CASE == "webhook":
            cluster.post(*({"event": "alarm", "name": name} for name in names))
        else:
            now = time.time_ns()
            cluster.post(
                *({"event": "alarm", "time": now, "name": name} for name in names),
                query="max_delay_ms=10000",
            )

    cluster.apply(RULES)
    hook = Webhook(cluster, "pager")
    hook.down = CASE == "webhook"
    alarm("before")
    time.sleep(3)
    cluster.must("POST", "/v1/rules/mute", {"rule": "loud", "for_ms": 3000})
    time.sleep(0.5)
    alarm("muted-1", "muted-2", "muted-3")
    time.sleep(3.5)
    alarm("after")
    time.sleep(0.5)
    if not CONTROL:
        cluster.must("POST", "/v1/rules/mute", {"rule": "loud", "for_ms": 3000})
    time.sleep(1)
    hook.down = False

    def names():
        return sorted({verdict["binding"]["name"] for verdict in hook.got})

    wait_for(lambda: {"before", "after"} <= set(names()), 60, "the webhook to catch up")
    time.sleep(2)
    return names() == ["after", "before"], f"the webhook got {names()}"


run(steps)
