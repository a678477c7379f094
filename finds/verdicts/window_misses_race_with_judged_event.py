#!/usr/bin/env python3
"""A failure that holds for only part of a window's range is a suspect.

A new source sends logins with an error of 1 s. They get a 200. Each user had a bad password well
within that second, so the login may truly have come first. Where the bad password had already
been judged, the rule with a window reports a violation. The same rule with a variable gives
suspects.

  control  The source has spoken before, so the cluster waits for it, and judges both events
           together.
"""

import json
import time

from rig import CONTROL, MS, S, cluster, run, show, standing

RULES = """
event bad_password(user: key)
event login(user: key)
rule guessed per user {
  window tries = count(bad_password) in any 1h
  state start { on login if tries > 0 fail "a login after a bad password" }
}
rule guessed_with_variable per user {
  var tries: int = 0
  state start { on bad_password set tries = tries + 1
                on login if tries > 0 fail "a login after a bad password" }
}
"""
LEADS_MS = (950, 900, 850, 800, 700, 600)


def main():
    with cluster() as running:
        running.apply(RULES)
        accepted = 0
        for turn in range(4):
            at = running.now() + 1400 * MS
            query = f"/v1/events?source=web-{turn}&incarnation=1&sequence=0&error_ms=1000&types=login&promise="  # noqa: E501
            if CONTROL:
                running.call("POST", query + str(at - S // 2), b"")
            running.send(
                "auth",
                *[
                    dict(event="bad_password", user=f"u{turn}-{lead}", time=at - lead * MS)
                    for lead in LEADS_MS
                ],
            )
            time.sleep(max(0, at - running.now()) / S)
            body = "\n".join(
                json.dumps(dict(event="login", user=f"u{turn}-{lead}", time=at))
                for lead in LEADS_MS
            )
            status, _ = running.call("POST", f"{query}{at}&close=true", body.encode())
            accepted += len(LEADS_MS) * (status == 200)
        if not accepted:
            raise RuntimeError("no post of logins was accepted")
        running.judged(running.now() + 2 * S)
        false = standing(running.verdicts())
        show(false)
        if false:
            return (
                f"{len(false)} of {accepted} logins that race with their bad password are "
                "violations, "
                f"in {sorted({each['rule'] for each in false})}"
            )


run(main)
