#!/usr/bin/env python3
"""With `check --since`, all before that time is a gap.

The gap is reported but not allowed for if it ends at or before time 0, as in a file whose times
count from its start.

  control  The same trace, 1,000 s later.
"""

from rig import CONTROL, Refused, check, run, show, standing

RULES = """
event hold(account: key)
event capture(account: key)
rule held_before per account { expect capture only after hold within 1m }
rule held_before_by_window per account {
  window holds = count(hold) in any 1m
  state start { on capture if holds == 0 fail "a capture with no hold" }
}
"""


def main():
    start = 1000 if CONTROL else 0
    try:
        verdicts = check(
            RULES,
            [dict(event="capture", account="a1", time=start + 5)],
            "--time-unit",
            "s",
            "--since",
            start,
        )
    except Refused as refusal:
        if CONTROL or "since" not in str(refusal):
            raise
        return None
    show(verdicts)
    for each in standing(verdicts):
        return (
            "a capture 5 s after --since, whose hold may lie before it, is the violation "
            f"{each['message']!r}"
        )


run(main)
