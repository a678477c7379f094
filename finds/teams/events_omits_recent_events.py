#!/usr/bin/env python3
"""`events` prints each of a slice's events in the time that it says it covered.

The type is posted with `max_delay_ms=9000`, and `events` is run 2 s after a post's 200. Control:
100 ms.
"""

import re
import time

from rig import CONTROL, cluster, ns_of, run, text_of

DELAYED = f"max_delay_ms={100 if CONTROL else 9000}"


def main():
    with cluster() as c:
        c.must("retention", "--keep-events", "1h")
        c.apply("event pay(id: key)\nrule sound per id { expect pay at most once in any 1h }")
        c.send(query=DELAYED + "&types=pay")
        time.sleep(12)
        paid = c.now_ns() + 200_000_000
        c.send({"event": "pay", "id": "p1", "time": paid}, query=DELAYED)
        time.sleep(2)
        done = c.cli("events", "sound", "id=p1")
        claimed = re.search(r" from \S+Z to (\S+Z)\.", done.stderr)
        covers_it = (
            done.returncode == 0
            and claimed
            and ns_of(claimed[1]) > paid
            and "note:" not in done.stderr
        )
        return (
            "id=p1" in done.stdout or not covers_it,
            f"a pay of {text_of(paid)} was accepted; events exits with {done.returncode}: "
            f"{done.stdout} {done.stderr}",
        )


run(main)
