#!/usr/bin/env python3
"""A backtest gives no false violation for what was not kept, and past its opening gap gives the
stored violations.

Every event that is sent keeps the rule. The cases:
  redeclared  `capture` is left out of the files for a while, and declared again. The cluster has
              60 KB
              of rules, and a few more edits follow. Control: no later edits.
  optional    `country` is declared, and then made optional. Control: it is declared as optional
              at once.
  unread      Two fields are added at once, as the manual allows, and the sender has only one so
              far.
              Control: only that one is added.
"""

import time

from rig import CONTROL, brief, case, cluster, need, run

CASE = case("redeclared", "optional", "unread")
HAS_COUNTRY = 'rule sound per id { state start { on pay if not has(country) fail "no country" } }'
PAY = {"event": "pay", "id": "p1", "country": "DE"}


def redeclared(c):
    notes = "event other(id: key)\n" + "".join(
        f"# another team's notes, line {line}\n" for line in range(2000)
    )
    c.apply(notes, name="other.rules")
    both = "event hold(hold: new key)\nevent capture(hold: key)\n"
    c.apply(both, who="cards")
    time.sleep(4)
    c.apply("event hold(hold: new key)\n", who="cards")
    c.send({"event": "hold", "hold": "h1"}, {"event": "capture", "hold": "h1"})
    time.sleep(3)
    c.apply(both + "rule sound per hold { expect hold followed by capture within 2s }", who="cards")
    for edit in range(0 if CONTROL else 6):
        c.apply(notes + f"# edit {edit}\n", name="other.rules")
    return []


def optional(c):
    c.apply("event pay(id: key)", who="cards")
    time.sleep(4)
    c.send(PAY)
    if not CONTROL:
        c.apply("event pay(id: key, country: text)", who="cards")
    c.apply("event pay(id: key, country: optional text)\n" + HAS_COUNTRY, who="cards")
    return []


def unread(c):
    c.apply("event pay(id: key)", who="cards")
    c.apply(
        f"event pay(id: key, country: optional text{'' if CONTROL else ', channel: text'})",
        who="cards",
    )
    time.sleep(4)
    c.send(PAY)
    return [c.file("main.rules", "event pay(id: key, country: optional text)\n" + HAS_COUNTRY)]


def main():
    with cluster() as c:
        c.team("cards")
        c.must("retention", "--keep-events", "1h")
        files = globals()[CASE](c)
        time.sleep(3)
        done, false = c.backtest(*files, who="cards")
        print(done.stderr)
        need(not c.violations(), "the cluster itself gave a violation")
        return (
            not false,
            f"the backtest exits with {done.returncode}; its false violations: "
            f"{[brief(v) for v in false]}",
        )


run(main)
