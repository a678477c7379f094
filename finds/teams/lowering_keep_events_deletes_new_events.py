#!/usr/bin/env python3
"""Each accepted event is kept until its age, the size or the free space says otherwise.

The age is lowered from 48h to 30s when an event is 2 s old. Control: the age is 30s from the start.
"""

import time

from rig import CONTROL, cluster, need, run


def main():
    with cluster() as c:
        c.apply('event bad(id: key)\nrule sound per id { state start { on bad fail "bad" } }')
        c.must("retention", "--keep-events", "30s" if CONTROL else "48h")
        time.sleep(45)
        c.send({"event": "bad", "id": "b1"})
        sent = time.monotonic()
        time.sleep(1.5)
        need(len(c.backtest()[1]) == 1, "the event was not kept at all")
        c.must("retention", "--keep-events", "30s")
        time.sleep(6)
        done, found = c.backtest()
        age = time.monotonic() - sent
        print(done.stderr)
        need(age < 28, "the commands were too slow")
        return len(found) == 1, (
            f"with an age of 30 s, an event that is {age:.0f} s old is "
            f"{'kept' if found else 'gone from both nodes'};"
            f" the backtest exits with {done.returncode}: {done.stderr}"
        )


run(main)
