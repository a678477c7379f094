#!/usr/bin/env python3
"""A grouped alert in Alertmanager ends once all its violations are withdrawn.

Account a1 has 30 violations, and a late `reopen` withdraws them all. A muted account has one
among them.
Control: the muted account has none.
"""

import time

from rig import CONTROL, Alertmanager, cluster, need, ns_of, run, until

RULES = """event close(account: key)
event reopen(account: key)
event hold(account: key)
rule sound per account { expect no hold after close until reopen for 1h }"""


def main():
    with cluster("--shards", "1") as c:
        manager = Alertmanager(c)
        c.apply(RULES)
        c.must("destinations", "add", "pager", "--alertmanager", manager.url)
        c.must("rules", "mute", "sound", "--key", "account=test", "--for", "1h")
        closed = ns_of(
            c.send({"event": "close", "account": "a1"}, {"event": "close", "account": "test"})[
                "time"
            ]
        )
        time.sleep(2)
        holds = [{"event": "hold", "account": "a1"}] * 15
        c.send(*holds, *([] if CONTROL else [{"event": "hold", "account": "test"}]), *holds)
        groups = lambda: [  # noqa: E731
            a
            for a in manager.firing()
            if a["labels"].get("verdict") == "violation" and "until" in a["labels"]
        ]
        need(until(groups, 30), "no grouped alert fired")
        time.sleep(3)
        late = {"event": "reopen", "account": "a1", "time": closed + 10**9}
        need(c.post(late, query="max_delay_ms=100")[0] == 422, "the event was not late")
        need(
            until(lambda: all(v["binding"]["account"] == "test" for v in c.violations()), 30),
            "nothing was withdrawn",
        )
        until(lambda: not groups(), 60, 1)
        return (
            not groups(),
            "all of a1's violations are withdrawn; still firing: "
            f"{[a['annotations']['summary'] for a in groups()]}",
        )


run(main)
