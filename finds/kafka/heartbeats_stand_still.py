#!/usr/bin/env python3
"""With --debezium --heartbeats, a short stop is no gap, nor is lag that moves, and
each committed change counts. All settings of the cluster are the defaults.

  restart      The command is restarted at once, with --max-delay 40s. The connector is 2 s
               behind, and beats throughout.
  transaction  Nothing fails. The connector takes 40 s to write one large transaction, so its
               heartbeats wait as long.
With `control`, the delay is 10 s, and the transaction takes 20 s.
"""

import time

from lab import CASE, CONTROL, ending, eventually, kind, main, now_ms

RULES = """
event tick(k: key from "row.k") event audit(k: key from "row.k")
rule total per k { var n: int = 0 state start { on tick set n = n + 1 on audit fail f"{n}" } }
"""
RESTART = CASE != "transaction"
PLACES = iter(range(10**9))


def change(table, ms, k="k"):
    return {
        "op": "c",
        "after": {"k": k},
        "source": {"name": "shop", "table": table, "ts_ms": ms, "lsn": next(PLACES)},
    }


def test(lab):
    kafka = lab.up(RULES, {"shop": 1, "beats": 1})
    words = [
        "kafka",
        "shop",
        "--debezium",
        "--heartbeats=beats",
        f"--max-delay={2 if not RESTART else 10 if CONTROL else 40}s",
    ]
    relay = lab.command(*words)
    if relay.poll() == 2:
        return True, ending(relay)

    def run(seconds, beats=True, tick=None):
        count, end = 0, time.time() + seconds
        while time.time() < end:
            if tick:
                kafka.send("shop", *[change("tick", tick()) for _ in range(5)])
                count += 5
            beats and kafka.send("beats", change("heartbeat", now_ms() - 2000))
            time.sleep(0.1)
        return count

    if RESTART:
        run(
            50
        )  # The first start has the same trouble. It is over by then, and had no records to lose.
        sent = run(2, tick=lambda: now_ms() - 2000)
        relay.terminate()
        relay = lab.command(*words, wait=False)
        sent += run(46, tick=lambda: now_ms() - 2000)
    else:
        run(6)
        committed = now_ms() - 2000
        sent = run(20 if CONTROL else 40, beats=False, tick=lambda: committed)
    run(8)
    kafka.send("shop", change("audit", now_ms()))
    eventually(
        lambda: (
            run(1)
            or "are late" in relay.output()
            or any(v["message"].isdigit() for v in lab.verdicts())
        ),
        60,
    )
    verdicts = lab.verdicts()
    totals = [f"{kind(v)} {v['message']}" for v in verdicts if v["message"].isdigit()]
    return totals == [f"violation {sent}"], (
        f"of {sent} changes, {lab.refused()} were refused as late; {len(verdicts)} "
        f"verdicts, with the totals {totals}"
    )


main(test)
