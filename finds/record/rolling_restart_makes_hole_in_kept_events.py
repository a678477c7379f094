#!/usr/bin/env python3
"""Each accepted event is kept, and restarting nodes one at a time loses nothing and makes no gap.

While events are posted, each node in turn gets SIGTERM once `can-stop` allows it, and is started
again, for up to three rounds. With all nodes up and no disk lost, `events` must print them all
and exit with 0. `control` has no restarts.
"""

import json
import signal
import threading
import time

from rig import CONTROL, run, wait_for


def steps(cluster):
    accepted, ending = [], threading.Event()

    def post():
        for turn in range(20_000):
            if ending.wait(0.02):
                return
            body, key = (
                json.dumps({"event": "pay", "card": "c", "n": len(accepted)}),
                f"key-{len(accepted)}",
            )
            if (
                cluster.call(
                    "POST",
                    "/v1/events?on_arrival=true",
                    body,
                    turn % 3,
                    {"Idempotency-Key": key},
                    5,
                )[0]
                == 200
            ):
                accepted.append(len(accepted))

    cluster.command("retention", "--keep-events", "24h").check_returncode()
    cluster.apply(
        "event pay(card: key, n: int)\nrule pays per card { state start { on pay if n < 0 "
        'fail "negative" } }'
    )
    time.sleep(4)
    threading.Thread(target=post, daemon=True).start()
    for _ in range(1 if CONTROL else 3):
        for n in () if CONTROL else range(3):
            wait_for(
                lambda: cluster.must("GET", "/v1/nodes/can-stop", node=n)["safe"], 60, "can-stop"
            )
            cluster.stop(n, signal=signal.SIGTERM)
            cluster.start(n)
            wait_for(
                lambda: cluster.call("GET", "/readyz", node=n)[0] == 200, 60, "the node to return"
            )
            cluster.settle()
        time.sleep(2)
        owed = set(accepted)
        time.sleep(2)
        result = cluster.command("events", "pays", "card=c", "--json", "--limit", 100_000)
        missing = owed - {
            int(line["fields"]["n"])
            for line in map(json.loads, result.stdout.splitlines())
            if "event" in line
        }
        if missing or result.returncode:
            break
    ending.set()
    notes = [line for line in result.stderr.splitlines() if line.startswith("note")]
    return (
        not missing and not result.returncode,
        f"{len(missing)} of {len(owed)} are missing, exit {result.returncode}, {notes}",
    )


run(steps)
