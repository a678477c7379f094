#!/usr/bin/env python3
"""A failure that hangs on the order of racing events is a suspect, also after a limit was edited.

After an edit that `apply` calls `adjusted`, races are still weighed with the literals of the
rule's first text.

  (no argument)  The largest deposit is raised from 1,000 to 5,000. A deposit of 3,000 then races
  with a withdrawal.
  window         The size from which a fourth payment fails is raised from 100 to 500. Four
                 payments then race.
  control        The rule has the later text from the start. The same events give a suspect.
"""

from rig import ARGS, CONTROL, MS, S, cluster, run, show, standing

TOTAL = """
event deposit(account: key, amount: int)
event withdraw(account: key, amount: int)
rule no_overdraft per account {
  var balance: int = 0
  state start {
    on deposit if amount > %d fail "deposit too large"
    on deposit set balance = balance + amount
    on withdraw if amount > balance set balance = balance - amount fail "overdrawn"
    on withdraw set balance = balance - amount
  }
}
"""
WINDOW = """
event pay(card: key, amount: int)
rule burst per card {
  window recent = count(pay if amount > 100) in any 1h
  state start { on pay if amount > %d and recent > 3 fail "a large payment after three others" }
}
"""


def main():
    text, before, after = (WINDOW, 100, 500) if "window" in ARGS else (TOTAL, 1000, 5000)
    with cluster() as running:
        running.apply(text % (after if CONTROL else before))
        print(running.apply(text % after).splitlines()[0])
        start = running.now() + 700 * MS
        if "window" in ARGS:
            # Truly the payment of 600 came first, so nothing failed. Its source's clock is 4 ms
            # fast.
            events = [
                dict(event="pay", card="c1", amount=amount) for amount in (200, 200, 200, 600)
            ]
        else:
            # Truly the deposit came first, so nothing failed. Its source's clock is 2 ms fast.
            running.send(
                "teller",
                dict(event="deposit", account="a1", amount=10, time=start - 400 * MS),
                error_ms=50,
            )
            events = [
                dict(event="withdraw", account="a1", amount=2000),
                dict(event="deposit", account="a1", amount=3000),
            ]
        for i, event in enumerate(events):
            running.send(f"source-{i}", dict(event, time=start + i * MS), error_ms=50)
        running.judged(start + S)
        verdicts = running.verdicts()
        show(verdicts)
        for each in standing(verdicts):
            return (
                "events 1 ms apart, with errors of 50 ms, give the violation "
                f"{each['message']!r}, which another order avoids"
            )
        if not any(each.get("suspect") for each in verdicts):
            return "the failure of the stamped order has no verdict"


run(main)
