#!/usr/bin/env python3
"""A rule that is accepted runs, also right at a limit, and cannot harm another rule.

Team cards applies one rule, and one `pay` is posted. Then team ledger's rule is broken 30 times.
  distinct  The one line `pay at most 100 distinct shop in any 1h`.
  states    A machine of 1,000 states, whose past is a gap.
Control: 5 in place of that number. Another number can be given as an argument.
"""

import time

from rig import ARGS, CONTROL, case, cluster, need, run, until

CASE = case("distinct", "states")
N = next(
    (int(arg) for arg in ARGS if arg.isdigit()),
    5 if CONTROL else 100 if CASE == "distinct" else 1000,
)
STATE = "state s%d { on pay if n > %d -> s%d %s }\n"
BODY = {
    "distinct": f"expect pay at most {N} distinct shop in any 1h",
    "states": "".join(
        STATE % (n, n, (n + 1) % N, 'after 1h fail "stuck" -> done' if n else "") for n in range(N)
    ),
}[CASE]


def main():
    with cluster() as c:
        c.team("ledger")
        c.team("cards")
        c.apply(
            'event bad(id: key)\nrule sound per id { state start { on bad fail "bad" } }',
            who="ledger",
        )
        pay = {"event": "pay", "card": "c1", "shop": "s1", "n": 1}
        if CASE == "states":
            c.apply("event pay(card: key, shop: key, n: int)", who="cards")
            c.send(pay)
        done = c.try_apply(
            f"event pay(card: key, shop: key, n: int)\nrule shops per card {{ {BODY} }}",
            who="cards",
        )
        if done.returncode == 2:
            return True, "the rule was refused: " + done.stderr
        need(done.returncode == 0, "the rule was not applied")
        c.send(pay, *[{"event": "bad", "id": f"b{n}"} for n in range(30)])
        start, refused = time.monotonic(), 0

        def all_came():
            nonlocal refused
            refused += c.post({"event": "undeclared"})[0] == 429
            return len(c.violations("ledger.sound")) == 30

        came = until(all_came, 45, 1)
        took = time.monotonic() - start
        waits = [wait["reason"] for wait in c.status()["waits"]]
        return bool(came) and took < 8, (
            f"after {took:.0f} s, {len(c.violations('ledger.sound'))} of the other team's "
            "30 violations are reported;"
            f" {refused} posts got 429; status: {waits[:1]}"
        )


run(main)
