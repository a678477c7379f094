#!/usr/bin/env python3
"""Doubt ends when its gap is dismissed, and `inspect` shows whether a binding is in doubt.

(no argument)  One payment is dropped, and its gap is dismissed. For the window's whole 30 days,
the key's failures
               are still only suspects, which name no gap. The same rule with a variable gives a
               violation.
inspect        Before the dismissal, `inspect` says that the key is not in doubt.
control        Nothing is dropped.
"""

import time

from rig import ARGS, CONTROL, MS, cluster, run, show, standing

RULES = """
event pay(payer: key, amount: int)
rule monthly per payer {
  window sent = sum(pay.amount) in any 30d
  state start { on pay if sent > 100 fail "over the limit" }
}
rule for_ever per payer {
  var sent: int = 0
  state start { on pay if sent + amount > 100 set sent = sent + amount fail "over the limit"
                on pay set sent = sent + amount }
}
"""


def main():
    with cluster() as running:
        running.apply(RULES)
        pay = dict(event="pay", payer="p1", amount=10)
        start = running.now() + 500 * MS
        running.send("bank", dict(pay, time=start), dict(pay, time=start + MS, lost=not CONTROL))
        running.judged(start + 1000 * MS)
        in_doubt = running.inspect("monthly", payer="p1")["in_doubt"]
        if "inspect" not in ARGS:
            for words in {
                gap["id"] for each in running.verdicts() for gap in each.get("gaps", [])
            } | {"--all"}:
                done = running.cli("gaps", "dismiss", words)
                if done.returncode:
                    raise RuntimeError(done.stderr)
            time.sleep(8)
        later = running.now() + 500 * MS
        running.send("bank", dict(pay, time=later, amount=500))
        running.judged(later)
        show(running.verdicts())
        if not standing(running.verdicts("monthly")):
            if "inspect" not in ARGS:
                return (
                    "8 s after every gap was dismissed, a payment of 500 against a limit of "
                    "100 is only a suspect"
                )
            if not in_doubt:
                return (
                    "inspect said that the key is not in doubt, yet its next failure is only a "
                    "suspect"
                )


run(main)
