#!/usr/bin/env python3
"""Doubt ends only when all that it could have done has timed out.

Whether a session started is in doubt, through a look-up or a window. Its heartbeats, which would
keep it alive, are then lost in a mass loss. The doubt runs out as if there had been no
heartbeats, and a later action is a false violation.

  (no argument)  The doubt is about a look-up's match.
  window         It is about a window's value.
  control        The heartbeats are not lost, and the action is a suspect.
"""

from rig import ARGS, CONTROL, MS, S, check, run, show, standing

RULES = """
event opened(user: key, login: key)
event verified(%s
event heartbeat(user: key)
event action(user: key)
rule in_session per user {
  %s
  state start { on verified %s -> live
                on action fail "an action outside a session" }
  state live  { on heartbeat -> live
                after 10s -> done }
}
""" % (
    ("user: key, login: key)", "window logins = count(opened) in any 5s", "if logins > 0")
    if "window" in ARGS
    else ("login: key) with user from last opened by login within 1h", "", "")
)


def main():
    start = 1_800_000_000 * S
    events = [
        dict(event="opened", user="u1", login="l1", source="web", time=start, lost=True),
        dict(event="verified", user="u1", login="l1", source="auth", time=start + S),
        dict(event="action", user="u1", source="shop", time=start + 63 * S),
    ]
    events += [
        dict(
            event="heartbeat",
            user=f"u{i % 20}",
            source="edge",
            time=start + 2 * S + i * 50 * MS,
            lost=not CONTROL,
        )
        for i in range(1200)
    ]
    if check(RULES, [dict(event, lost=False) for event in events]):
        raise RuntimeError("the true trace should have no verdict")
    verdicts = check(RULES, events)
    show(verdicts)
    for each in standing(verdicts):
        return (
            "the true trace keeps the rule, but with its drops it gives the violation "
            f"{each['message']!r}"
        )


run(main)
