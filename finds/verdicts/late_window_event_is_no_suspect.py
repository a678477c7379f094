#!/usr/bin/env python3
"""A late event that may have broken a rule is a suspect.

A late event that only enters a window, and has no line of its own, is never one. Here it makes a
later login break the rule. That true failure gets neither a violation nor a suspect. The same
rule with a variable gives a suspect.

  control  The event is in time, and the failure is a violation.
"""

from rig import CONTROL, MS, S, cluster, run, show

RULES = """
event bad_password(user: key)
event login(user: key)
rule guessed per user {
  window tries = count(bad_password) in any 1h
  state start { on login if tries > 1 fail "a login after several bad passwords" }
}
rule guessed_with_variable per user {
  var tries: int = 0
  state start { on bad_password set tries = tries + 1
                on login if tries > 1 fail "a login after several bad passwords" }
}
"""


def main():
    with cluster() as running:
        running.apply(RULES)
        start = running.now() + 400 * MS
        second = dict(event="bad_password", user="u1", time=start + 200 * MS)
        running.send(
            "web", dict(second, time=start), dict(event="login", user="u1", time=start + 400 * MS)
        )
        if not CONTROL:
            running.judged(start + S)
        running.send("newcomer", second, expect=(200 if CONTROL else 422,))
        running.judged(running.now() + 2 * S)
        show(running.verdicts())
        if not any(
            each["verdict"] == "violation" or each.get("suspect")
            for each in running.verdicts("guessed")
        ):
            return (
                "the late event broke the rule with a window, which reports neither a "
                "violation nor a suspect"
            )


run(main)
