#!/usr/bin/env python3
"""A revocation holds on every node.

A node is paused for 6 s. Meanwhile two tokens are revoked. After `revoke` has returned, each
makes a request of that node, which then wakes. Control: the node is not paused.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, cluster, run


def main():
    with cluster() as c, ThreadPoolExecutor() as pool:
        c.apply('event bad(id: key)\nrule sound per id { state start { on bad fail "bad" } }')
        answers = []
        for n in range(3):
            tokens = {role: f"{role}{n}" for role in ("emit", "read")}
            for role, who in tokens.items():
                c.issue(who, role)
            if not CONTROL:
                c.nodes[2].send_signal(signal.SIGSTOP)
            time.sleep(4)
            for who in tokens.values():
                c.ok(
                    "POST",
                    "/v1/tokens/revoke",
                    {"id": c.credentials(who).read_text().split("token=")[1].split("_")[2]},
                )
            time.sleep(1)
            post = pool.submit(c.post, {"event": "bad", "id": f"b{n}"}, who=tokens["emit"], node=2)
            read = pool.submit(c.call, "GET", "/v1/verdicts", who=tokens["read"], node=2)
            time.sleep(1)
            c.nodes[2].send_signal(signal.SIGCONT)
            answers += [post.result()[0], read.result()[0]]
            c.settle()
        time.sleep(3)
        return (
            200 not in answers,
            f"revoked tokens got {answers} (post, read, ...), and caused "
            f"{len(c.violations())} violations",
        )


run(main)
