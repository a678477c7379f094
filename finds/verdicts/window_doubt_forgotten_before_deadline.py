#!/usr/bin/env python3
"""A failure that a dropped event could have averted is a suspect, however events are batched.

A login and a verification are dropped, and a transfer follows. The user was verified, so the
rule is kept. If the user's next event, minutes later, is in the same batch as the deadline, the
deadline is reported as a violation.

  control  The later event is left out, and the deadline is a suspect.
"""

from rig import CONTROL, check, run, show, standing

RULES = """
event login(user: key)
event verified(user: key)
event transfer(user: key)
event reviewed(user: key)
rule review per user {
  window checks = count(verified) in any 1m
  state start      { on login -> active }
  state active     { on transfer if checks == 0 -> unreviewed
                     after 1m -> done }
  state unreviewed { on reviewed -> done
                     after 1m fail "an unverified transfer was not reviewed" -> done }
}
"""


def main():
    steps = [
        ("login", "00:00", True),
        ("verified", "00:01", True),
        ("transfer", "00:02", False),
        ("login", "10:00", False),
    ]
    events = [
        dict(event=name, user="u1", source="web", time=f"2027-01-04T10:{at}Z", lost=lost)
        for name, at, lost in steps
    ]
    until = ("--until", "2027-01-04T11:00:00Z")
    if check(RULES, [dict(event, lost=False) for event in events], *until):
        raise RuntimeError("the true trace should have no verdict")
    verdicts = check(RULES, events[:3] if CONTROL else events, *until)
    show(verdicts)
    for each in standing(verdicts):
        return (
            "the true trace keeps the rule, but with two events dropped it gives the violation "
            f"{each['message']!r}"
        )


run(main)
