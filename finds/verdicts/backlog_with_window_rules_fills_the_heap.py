#!/usr/bin/env python3
"""No node stops by itself, and a source that is late by less than the source wait only delays
alerts.

A bridge falls 20 s behind at 5,000 events a second, and then sends its backlog. The shards take
that in passes whose size ignores how many rules have windows or look-ups, though each such rule
keeps objects on the heap for every event of a pass. Nodes with `--memory 1g` run out of heap and
exit.

  (no argument)  30 rules have a window each.
  steady         The same rules, and the bridge is never behind. On four cores the shards then
                 fall behind by themselves.
  lookups        100 rules use one look-up.
  control        The same backlog, with variables in place of the windows.
"""

import os
import time

from rig import ARGS, CONTROL, MS, S, cluster, run

RULES = int(os.environ.get("RULES", 100 if "lookups" in ARGS else 30))
COUNT = int(os.environ.get("COUNT", 100_000))
KEYS = int(os.environ.get("KEYS", 20_000))
STEADY = "steady" in ARGS
BATCH = 500 if STEADY else 5_000
EVENTS = """event opened(payer: key, owner: key)
event pay(payer: key, amount: int) with owner from last opened by payer within 1d
"""
WINDOW = """rule limit%d per payer {
  window sent = sum(pay.amount) in any 1s
  state start { on pay if sent > 400 fail "over the limit" } }
"""
LOOKUP = """rule limit%d per owner { state start { on pay if amount > 400 fail "over the limit" } }
"""
VARIABLE = """rule limit%d per payer {
  var sent: int = 0
  state start { on pay if sent + amount > 400 fail "over the limit"  on pay set sent = sent + amount } }
"""  # noqa: E501


def main():
    text = VARIABLE if CONTROL else LOOKUP if "lookups" in ARGS else WINDOW
    with cluster() as running:
        running.apply(EVENTS + "".join(text % i for i in range(RULES)))
        start, began = running.now() + 500 * MS, time.monotonic_ns() + 500 * MS
        running.relay(
            f"sequence=0&promise={start}",
            b'{"event":"opened","payer":"0","owner":"o","time":%d}' % start,
        )
        time.sleep(0 if STEADY else 21)
        step = 20 * S // COUNT
        for first in range(1, COUNT + 1, BATCH):
            lines = (
                '{"event":"pay","payer":"%d","amount":%d,"time":%d}'
                % (i % KEYS, 500 if i == COUNT else 5, start + i * step)
                for i in range(first, first + BATCH)
            )
            last = first + BATCH - 1
            time.sleep(max(0, began + last * step - time.monotonic_ns()) / S)
            running.relay(
                f"sequence={first}&promise={start + last * step}" + "&close=true" * (last == COUNT),
                "\n".join(lines).encode(),
            )
        return running.deaths_before_a_violation(start + 21 * S)


run(main)
