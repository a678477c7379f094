#!/usr/bin/env python3
"""Promised: each real violation is reported, and nothing is a gap while all is well.

MySQL 8 gives the milliseconds of a change. One change, of another key, falls on a whole second.
  missed: a hold comes 0.1 s later, and is captured after 3.3 s. The rule allows 3 s.
  gap:    a hold comes 0.02 s later, in the same batch, and is captured after 6 s.
With `control` the first change is 1 ms later.
"""

import itertools
import time

from lab import CASE, CONTROL, main, now_ms, short

RULES = """event hold(k: key from "row.k") event capture(k: key from "row.k")
rule due per k { expect hold followed by capture within 3s }"""
PLACES = itertools.count()


def change(table, key, ms):
    source = {"connector": "mysql", "name": "shop", "table": table, "ts_ms": ms,
              "gtid": f"g:{next(PLACES)}"}
    return {"op": "c", "after": {"k": key}, "source": source}


def test(lab):
    kafka = lab.up(RULES, {"shop": 1, "beats": 1})
    lab.command("kafka", "shop", "--debezium", "--heartbeats=beats", "--max-delay=2s",
                "--assume=no-xa,no-cascades,exact-times")

    def beat_until(ms):
        while now_ms() < ms:
            kafka.send("beats", change("heartbeat", "", now_ms()))
            time.sleep(0.05)

    second = now_ms() // 1000 * 1000 + 6000
    first = change("capture", "other", second + CONTROL)
    beat_until(second + 20)
    if CASE == "gap":
        kafka.send("shop", first, change("hold", "h1", second + 20))
    else:
        kafka.send("shop", first)
        beat_until(second + 500)
        kafka.send("shop", change("hold", "h1", second + 100))
    captured = second + (6020 if CASE == "gap" else 3400)
    beat_until(captured)
    kafka.send("shop", change("capture", "h1", captured))
    beat_until(second + 9300)
    kafka.send("shop", change("hold", "planted", second + 9300))
    beat_until(second + 19000)
    got = [short(v) for v in lab.verdicts()]
    assert "planted" in str(got), got
    return got == ["violation due h1", "violation due planted"], got


main(test)
