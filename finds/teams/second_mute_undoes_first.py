#!/usr/bin/env python3
"""A mute keeps the verdicts whose time lies in it from every destination, for good.

A rule is muted, fails, and is muted again after the first mute has ended, while its webhook is
failing.
Control: no second mute.
"""

import time

from rig import CONTROL, Webhook, cluster, need, run, until


def main():
    hook = Webhook()
    with cluster() as c:
        c.team("cards")
        c.apply(
            'event bad(id: key)\nrule sound per id { state start { on bad fail "bad" } }',
            who="cards",
        )
        c.must("destinations", "add", "pager", "--webhook", hook.url, "--team", "cards")
        hook.status = 503
        c.send({"event": "bad", "id": "before"})
        need(until(lambda: hook.calls, 20), "the webhook was never called")
        hook.server.shutdown()
        hook.server.server_close()
        time.sleep(3)
        c.must("rules", "mute", "sound", "--for", "3s", who="cards")
        c.send({"event": "bad", "id": "muted"})
        time.sleep(4)
        c.send({"event": "bad", "id": "between"})
        if not CONTROL:
            c.must("rules", "mute", "sound", "--for", "1s", who="cards")
        time.sleep(2)
        hook = Webhook(hook.server.server_port)
        c.send({"event": "bad", "id": "after"})
        got = lambda: sorted({each["binding"]["id"] for each in hook.verdicts()})  # noqa: E731
        need(
            until(lambda: {"before", "between", "after"} <= set(got()), 60),
            f"the webhook got only {got()}",
        )
        time.sleep(3)
        return "muted" not in got(), f"the webhook got {got()}"


run(main)
