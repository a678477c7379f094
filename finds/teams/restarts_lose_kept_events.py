#!/usr/bin/env python3
"""Each accepted event is kept on two nodes, and with one copy gone a backtest is whole.

Nodes are restarted as the manual says: `can-stop`, SIGTERM, and then no next step until `status`
lists no waits.
  rolling  Twelve such restarts. The backtest runs with every node up.
  onedown  Three such restarts. The backtest runs while one node is stopped.
Control: no restart.
"""

import signal
import threading
import time

from rig import CONTROL, case, cluster, need, run, text_of, until

CASE = case("rolling", "onedown")
RESTARTED = [] if CONTROL else [2, 0, 1] if CASE == "onedown" else [0, 1, 2] * 4


def main():
    with cluster() as c:
        c.must("retention", "--keep-events", "48h")
        c.apply('event bad(id: key)\nrule sound per id { state start { on bad fail "bad" } }')
        time.sleep(12)
        since, sent, done = text_of(c.now_ns()), set(), threading.Event()

        def send():
            for n in range(5000):
                if (
                    c.post({"event": "bad", "id": f"b{n}", "source": f"s{n % 40}"}, node=n % 3)[0]
                    == 200
                ):
                    sent.add(f"b{n}")
                if done.wait(0.05):
                    return

        sender = threading.Thread(target=send, daemon=True)
        sender.start()
        time.sleep(5)
        end = time.monotonic() + 140
        for node in RESTARTED:
            if time.monotonic() < end:
                need(
                    until(lambda: c.ok("GET", "/v1/nodes/can-stop", node=node)["safe"], 30),
                    "the node cannot stop",
                )
                c.kill(node, signal.SIGTERM)
                c.start_node(node)
                c.settle()
        time.sleep(10)
        done.set()
        sender.join()
        time.sleep(3)
        if CASE == "onedown":
            c.kill(2, signal.SIGTERM)
            time.sleep(6)
        tried, found = c.backtest("--since", since)
        missing = sent - {each["binding"]["id"] for each in found}
        print(tried.stderr)
        return not missing, (
            f"with {len(c.live())} of 3 nodes up, the backtest skips "
            f"{tried.stderr.count('skipped')} stretches"
            f" and {len(missing)} of {len(sent)} accepted events, and exits with {tried.returncode}"
        )


run(main)
