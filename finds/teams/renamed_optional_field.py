#!/usr/bin/env python3
"""No violation for a trace that kept the rule.

An optional field is renamed, and keeps its spelling with `from`. An emitter goes on sending it
under its old name. Control: the edit only adds a comment.
"""

import time

from rig import CONTROL, SERVICE, brief, cluster, need, run, say

PROGRAM = SERVICE.replace('.key("hold")', '.key("hold").text("note")').replace(
    ".emit()", '.set("note", "shipped").emit()'
)
OLD = "event capture(hold: key, note: optional text)"
NEW = 'event capture(hold: key, reason: optional text from "note")'
RULE = '\nrule sound per hold { state start { on capture if not has(%s) fail "unexplained" } }'


def main():
    with cluster() as c:
        c.apply(OLD + RULE % "note")
        emit = c.java_service("emit", "capture", program=PROGRAM)
        time.sleep(3)
        emit("capture", "h1")
        done = c.try_apply(OLD + RULE % "note" + " # a note" if CONTROL else NEW + RULE % "reason")
        say(done.stdout, done.stderr)
        need(done.returncode in (0, 2), "the edit did not finish")
        time.sleep(2)
        emit("capture", "h2")
        time.sleep(5)
        false = [brief(each) for each in c.violations()]
        return not false, f"the edit exited with {done.returncode}; false violations: {false}"


run(main)
