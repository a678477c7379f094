"""After `node can-stop` exits with 0, stopping that node risks nothing and pauses no alerts.

A rolling reboot of three machines, each of which is away for over 18 s. `node can-stop NEXT
--wait` runs meanwhile, and NEXT is killed when it returns (with the argument `sigterm`, it gets
SIGTERM). The two other nodes must then accept an event within 15 s. It is a race that about one
stop in five hits, so a run may pass by luck.
Control: the operator waits for 3 s more after `can-stop`.
"""

import signal
import sys
import time

from lab import BEGAN, CONTROL, NEW, RULES, need, run, say, until


def accepts(lab):
    return any(
        lab.call(node, "POST", "/v1/events?on_arrival=true", '{"event":"capture","hold":"h"}', 2)[0]
        == 200
        for node in lab.nodes
    )


def test(lab):
    lab.found(3, RULES)
    away, rounds = 2, 0
    lab.stop(away)
    while time.time() < BEGAN + (70 if CONTROL else 170):
        rounds += 1
        following = (away + 1) % 3
        asking = lab.spawn(
            "can-stop",
            NEW / "slicewatch",
            "node",
            "can-stop",
            following,
            "--wait",
            "--cluster",
            lab.address(),
        )
        time.sleep(20)
        need(asking.poll() is None, "can-stop ended while a node was down")
        lab.start(away)
        need(asking.wait(60) == 0, lab.log("can-stop"))
        time.sleep(3 * CONTROL)
        lab.kill(following, how=signal.SIGTERM if "sigterm" in sys.argv else signal.SIGKILL)
        say(f"node {away} is back, and node {following} can be stopped. It is stopped.")
        if not until(
            lambda: (
                accepts(lab)
                and lab.call(away, "GET", "/readyz")[0] == 200
                and lab.status().get("leader") in lab.nodes
            ),
            15,
        ):
            return (
                False,
                f"15 s after the stop of round {rounds}, a post is "
                f"{'taken' if accepts(lab) else 'refused'}, and status says "
                f"{lab.waits()[:2]}",
            )
        away = following
    return True, f"the cluster went on after each of {rounds} stops"


run(test)
