#!/usr/bin/env python3
"""No node stops by itself, and an unchanged rule keeps its instances.

One team adds an event whose `if` has `-(5)`. Another team's later edits push that change out of the
256K characters of whole files, so it is compiled again from a pretty-printed text. Control: `-5`.
"""

import contextlib
import time

from rig import CONTROL, cluster, need, run, say, until

PADDING = "".join(f"# the ledger's notes, line {line}\n" for line in range(2000))
LEDGER = (
    "event pay(account: key)\nrule once per account { expect pay at most once in any 1h }\n"
    + PADDING
)


def main():
    with cluster() as c:
        c.team("ledger")
        c.team("cards")
        c.apply(LEDGER, who="ledger")
        limit = "-5" if CONTROL else "-(5)"
        rule = "rule once per card { expect swipe at most once in any 1h }"
        c.apply(f"event swipe(card: key, n: int) if n > {limit}\n{rule}", who="cards")
        c.send({"event": "swipe", "card": "c1", "n": 1}, {"event": "pay", "account": "a1"})
        c.send(*[{"event": "swipe", "card": f"twice{n // 2}", "n": 1} for n in range(60)])
        need(until(lambda: len(c.violations()) == 30, 20), "the rule gave no violations at first")
        for edit in range(7):
            done = c.try_apply(LEDGER + f"# edit {edit}\n", who="ledger")
            say("edit of a comment", edit, "exit", done.returncode, "running nodes", c.live())
            if len(c.live()) < 3:
                break
        time.sleep(5)
        stopped = [node for node in range(3) if node not in c.live()]
        for node in stopped:
            print(
                *[
                    line
                    for line in c.log(node).splitlines()
                    if "Exception" in line or "ERROR" in line
                ][:3],
                sep="\n",
            )
            c.start_node(node)
        events = [{"event": "swipe", "card": "c1", "n": 1}, {"event": "pay", "account": "a1"}]
        accepted = until(lambda: c.post(*events, timeout=15)[0] == 200, 45, 1)
        failed = set()

        def both_failed():
            failed.update(
                each["rule"]
                for each in c.verdicts()
                if {"c1", "a1"} & set(each["binding"].values())
            )
            return len(failed) == 2

        with contextlib.suppress(RuntimeError):
            until(both_failed, 30 if accepted else 0, 1)
        if stopped:
            print(str(c.call("GET", "/v1/status")[1])[:1000])
        return not stopped and len(failed) == 2, (
            f"{len(stopped)} of 3 nodes stopped by themselves; after restarting those, "
            f"{len(c.live())} run,"
            f" events are {'accepted' if accepted else 'not accepted'}, and {len(failed)} "
            "of 2 rules report a repeat"
        )


run(main)
