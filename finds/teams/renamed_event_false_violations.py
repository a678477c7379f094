#!/usr/bin/env python3
"""A renamed event that keeps its `from` stops no source, and a trace that kept the rule has no
violation.

`capture` becomes `captured from "capture"`. changing-rules.md says that running sources "go on".
The sender is:
  java   A Java emitter. Its events are acknowledged, and reach no rule.
  token  An HTTP service whose token has `--types capture`. Its posts get 403, and are no gap.
Control: no renaming.
"""

import time

from rig import CONTROL, brief, case, cluster, need, run

CASE = case("java", "token")
RULES = (
    "event hold(hold: new key)\nevent %s(hold: key)\nrule sound per hold { expect hold "
    "followed by %s within 3s }"
)


def main():
    with cluster() as c:
        c.team("ledger")
        c.issue("service", "emit", "--types", "capture")
        c.apply(RULES % ("capture", "capture"), who="ledger")
        if CASE == "java":
            emit = c.java_service("emit", "capture")
        else:
            emit = lambda event, hold: c.post({"event": event, "hold": hold}, who="service")  # noqa: E501, E731

        def settle_hold(hold):
            c.send({"event": "hold", "hold": hold})
            time.sleep(1)
            answer = emit("capture", hold)
            time.sleep(5)
            return answer

        settle_hold("before")
        need(not c.violations(), "the rule failed before the edit")
        if not CONTROL:
            done = c.try_apply(RULES % ('captured from "capture"', "captured"), who="ledger")
            print(done.stdout, done.stderr)
            need(done.returncode in (0, 2), "the edit did not finish")
        time.sleep(20)
        answer = settle_hold("after")
        print(*map(brief, c.verdicts()), c.status()["warnings"], sep="\n")
        false = c.violations()
        return (
            not false,
            f"the sender got {str(answer)[:90]}; false violations: {[brief(v) for v in false]}",
        )


run(main)
