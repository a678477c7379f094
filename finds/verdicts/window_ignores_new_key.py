#!/usr/bin/env python3
"""A gap that ended before a `new key` was minted puts no doubt on it.

A window doubts such a key all the same, for its whole duration. The same rule with a variable
gives a violation.

  control  There is no gap.
"""

from rig import CONTROL, check, run, show, standing

RULES = """
event issued(card: new key)
event spent(card: key, amount: int)
rule monthly per card {
  window total = sum(spent.amount) in any 30d
  state start { on issued -> open }
  state open  { on spent if total > 100 fail "over the limit"
                after 90d -> done }
}
rule for_life per card {
  var total: int = 0
  state start { on issued -> open }
  state open  { on spent if total + amount > 100 fail "over the limit"
                on spent set total = total + amount
                after 90d -> done }
}
"""


def main():
    events = [
        dict(event="issued", card="c1", time="2027-01-10T10:00:00Z"),
        dict(event="spent", card="c1", amount=500, time="2027-01-20T10:00:00Z"),
    ]
    verdicts = check(RULES, events, *([] if CONTROL else ["--since", "2027-01-01T00:00:00Z"]))
    show(verdicts)
    if "monthly" not in {each["rule"] for each in standing(verdicts)}:
        return (
            "a card that was issued nine days after the gap ended breaks its limit, and is "
            "only a suspect"
        )


run(main)
