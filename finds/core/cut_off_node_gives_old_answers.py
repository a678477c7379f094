#!/usr/bin/env python3
"""Every node answers for the whole cluster, or says that it cannot.

One node is cut off from the others, and a rule is then added. Commands that list all nodes, that
one first, must tell the truth or fail. `control` has no cut.
"""

import time

from rig import CONTROL, run

OLD = 'event alarm(name: key)\nrule loud per name { state start { on alarm fail "alarm" } }\n'
NEW = OLD + 'rule newer per name { state start { on alarm fail "newer" } }\n'


def steps(cluster):
    cluster.apply(OLD)
    leader = cluster.roles()[0]
    away = (leader + 1) % 3
    if not CONTROL:
        cluster.cut([away], set(cluster.nodes) - {away})
    cluster.apply(NEW, node=leader)
    time.sleep(10)
    (old := cluster.folder / "main.rules").write_text(OLD)
    questions = [("rules", "history"), ("rules", "diff", old), ("rules", "list")]
    wrong = []
    for words in questions:
        result = cluster.command(*words, first=away)
        print(words[:2], result.returncode, repr(result.stdout[:200]), repr(result.stderr[:200]))
        if "newer" not in result.stdout and (result.returncode == 0 or CONTROL):
            wrong.append(" ".join(words[:2]))
    return not wrong, f"commands that exit with 0 and lack the new rule: {wrong}"


run(steps)
