#!/usr/bin/env python3
"""Commands of one group share its partitions, and each record counts once.

One command has the default group. A second names that same group, slicewatch-ID, with --group.
The first is stopped. With `control`, neither has --group. A refusal with 2 is right too.
"""

import time

from lab import CONTROL, ending, main

RULES = "event charge(k: key) rule once per k { expect charge at most once in any 1h }"


def test(lab):
    kafka = lab.up(RULES, {"pay": 1})
    group = "slicewatch-" + lab.call("GET", "/v1/time")[2]["Slicewatch-Cluster"]
    first = lab.command("kafka", "pay", "--max-delay=1s")
    second = lab.command("kafka", "pay", "--max-delay=1s", *([] if CONTROL else ["--group", group]))
    if second.poll() == 2:
        return True, ending(second)
    kafka.send(
        "pay", *[{"event": "charge", "source": "shop", "k": k} for k in ["good", "bad", "bad"]]
    )
    time.sleep(3)
    first.terminate()
    seen = sorted(set(lab.settle(["violation once bad"], 45)))
    return seen == [
        "violation once bad"
    ], f"only 'bad' was charged twice, and the verdicts are {seen}; {ending(second)}"


main(test)
