#!/usr/bin/env python3
"""A verdict that was read stays listed for the retention, through any fault of one node or link.

The verdict log is on two nodes with 8 GiB free. The third has 450 MiB free, enough to accept
events, and holds no verdict. A short fault moves the log's open end there, and the log is cut to
32 MiB, which frees nothing on that disk.

  (no argument)  The link between the log's two nodes fails for 20 s. Both keep running, and keep
  the old verdicts.
  restart        One of them is stopped with SIGTERM, and is started again after 15 s.

With `control` the third node has room, and the link fails.
"""

import json
import os
import signal
import sys
import time

from lab import CONTROL, MIB, PORT, CannotRun, main, say, sh, until

RULES = 'event boom(id: key)\nrule loud per id { state start { on boom fail "boom" } }\n'


def scenario(lab):
    for node in range(3):
        lab.disk(node, "8g")
    lab.found(3, rules=RULES, together=True)

    def kept(node):
        answer = until(
            lambda: (found := lab.call(node, "GET", "/v1/retention"))[0] == 200 and found[1], 30
        )
        return json.loads(answer)

    def add():
        lab.call(
            0,
            "POST",
            "/v1/events?on_arrival=true",
            "\n".join(f'{{"event":"boom","id":"{os.urandom(200).hex()}"}}' for _ in range(4000)),
            15,
        )
        return kept(0)["bytes"] > 100 * MIB

    if not until(add, 60, 0.1):
        raise CannotRun("the verdict log did not fill")
    time.sleep(5)
    status = lab.status(0)
    ports = {node["id"]: int(node["endpoint"].split(":")[1]) - PORT for node in status["nodes"]}
    primary, backup = (ports[each] for each in status["verdict_log"]["nodes"])
    spare = 3 - primary - backup
    if not CONTROL:
        lab.leave_room(spare, 450 * MIB)
    time.sleep(12)
    before = kept(primary)
    say("before:", before)
    if "restart" in sys.argv:
        lab.kill(backup, how=signal.SIGTERM)
        time.sleep(15)
        lab.start(backup)
    else:  # Each node runs in a group of its own, which marks its connections.
        drops = "".join(
            f"meta skgid {5000 + one} tcp dport {PORT + other} drop; "
            for one, other in ((primary, backup), (backup, primary))
        )
        sh(
            "nft 'table ip lab "
            f"{{ chain faults {{ type filter hook output priority 0; {drops} }}; }}'"
        )
        time.sleep(20)
        sh("nft delete table ip lab")
    time.sleep(8)
    after = kept(primary)
    say("after:", after)
    return (
        after["verdicts"] >= before["verdicts"],
        f"{before['verdicts']} verdicts were stored before the fault, and "
        f"{after['verdicts']} after it",
    )


main(scenario)
