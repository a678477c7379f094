#!/usr/bin/env python3
"""The records that a partition has when its group first starts are one gap.

Eight commands start at once, each on a topic with one record, so their first batches are slow.
With `control` the topics are empty.
"""

import collections
import time

from lab import CONTROL, eventually, main, need

TOPICS = [f"t{n}" for n in range(8)]
RULES = "".join(
    f"event {t}(k: key) event {t}x(k: key)"
    f" rule r{t} per k {{ expect {t} followed by {t}x within 1s }}\n" for t in TOPICS
)


def test(lab):
    kafka = lab.up(RULES, dict.fromkeys(TOPICS, 1))
    for topic in [] if CONTROL else TOPICS:
        kafka.send(topic, {"event": topic, "k": "old"})
    commands = [
        lab.command("kafka", t, f"--group={t}", f"--types={t},{t}x", "--max-delay=4s", wait=False)
        for t in TOPICS
    ]
    need(eventually(lambda: all("ready:" in one.output() for one in commands), 120), "no start")
    eventually(lambda: CONTROL or len({v["rule"] for v in lab.verdicts()}) == len(TOPICS), 60)
    time.sleep(8)
    print(lab.run("gaps", "list"))
    told = collections.Counter(v["rule"] for v in lab.verdicts())
    return told == {f"r{t}": 1 for t in TOPICS if not CONTROL}, dict(told)


main(test)
