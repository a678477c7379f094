#!/usr/bin/env python3
"""A crowd of events, or one event of a large parent, stops no node.

A rule with a window keeps every binding that it touches on the heap until its cut moves. Nodes
with `--memory 1g` run out of heap and exit, and do so again at each start.

  (no argument)  A bridge relays a payroll run: a million payments that have one exact time.
  parent         One event of a parent fails its million children, which were opened over a minute.
  control        The same million payments, under a rule that has a variable in place of the window.
"""

import os
import time

from rig import ARGS, CONTROL, MS, S, cluster, run

COUNT = int(os.environ.get("COUNT", 1_000_000))
BATCH = 10_000
EVENTS = "event pay(payer: key, payee: key, amount: int)  event freeze(payer: key)\n"
WINDOW = """rule limit per payer, payee {
  window sent = sum(pay.amount) in any 1h
  state start { on pay if sent > 100 fail "over the limit" } }"""
VARIABLE = """rule limit per payer, payee {
  var sent: int = 0
  state start { on pay if sent + amount > 100 fail "over the limit"  on pay set sent = sent + amount } }"""  # noqa: E501
PARENT = """rule limit per payer, payee {
  window sent = sum(pay.amount) in any 1h
  state start { on pay -> paid }
  state paid  { on pay if sent > 100 fail "over the limit"
                on freeze fail "frozen with a payment under way" -> done
                after 1h -> done } }"""


def main():
    is_parent = "parent" in ARGS
    with cluster() as running:
        running.apply(EVENTS + (VARIABLE if CONTROL else PARENT if is_parent else WINDOW))
        at = running.now() + 500 * MS
        for first in range(0, COUNT, BATCH):
            if is_parent:
                time.sleep(0.4)
                at = running.now()
            lines = (
                '{"event":"pay","payer":"firm","payee":"%d","amount":%d,"time":%d}'
                % (i, 500 if i == COUNT - 1 else 5, at + is_parent * (i - first))
                for i in range(first, first + BATCH)
            )
            running.relay(
                f"error_ms=0&sequence={first}&promise={at - 1}", "\n".join(lines).encode()
            )
        at = max(at + MS, running.now())
        running.relay(
            f"error_ms=0&sequence={COUNT}&promise={at}&close=true",
            b'{"event":"freeze","payer":"firm","time":%d}' % at,
        )
        return running.deaths_before_a_violation(at + S)


run(main)
