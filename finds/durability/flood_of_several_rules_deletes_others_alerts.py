#!/usr/bin/env python3
"""No rule's verdicts push another's out of the log before they are delivered. notifications.md:
"Other rules keep all of theirs, while together they have under half of the room".

A quiet rule has one violation, which its reader has yet to fetch. Then eight rules flood a log
of 32 MiB together.

With `control` one rule raises the same flood alone. A number sets how many rules flood.
"""

import os
import sys
import time

from lab import CONTROL, CannotRun, main, until

LOUD = 1 if CONTROL else int(next((word for word in sys.argv[1:] if word.isdigit()), 8))
RULES = (
    "event boom(id: key)\nevent rare(id: key)\nrule quiet per id { state start { on rare "
    'fail "rare" } }\n'
    + "".join(
        f'rule loud{n} per id {{ state start {{ on boom fail "boom" }} }}\n' for n in range(LOUD)
    )
)


def scenario(lab):
    lab.found(3, rules=RULES, together=True)
    if (answer := lab.cli("retention", "--max-size", "32m"))[0] != 0:
        raise CannotRun(f"retention: {answer}")

    def post(kind, ids):
        body, key = (
            "\n".join(f'{{"event":"{kind}","id":"{each}"}}' for each in ids),
            os.urandom(8).hex(),
        )
        if not until(
            lambda: (
                lab.call(
                    0, "POST", "/v1/events?on_arrival=true", body, 15, {"Idempotency-Key": key}
                )[0]
                == 200
            ),
            30,
        ):
            raise CannotRun("a post was not accepted")

    post("rare", ["once"])
    if not until(lambda: '"verdicts":1,' in lab.call(0, "GET", "/v1/retention")[1], 20):
        raise CannotRun("the quiet rule gave no violation")
    for _ in range(30):
        post("boom", [os.urandom(16).hex() for _ in range(24000 // LOUD)])
        time.sleep(0.3)
    time.sleep(8)
    code, printed, said = lab.cli("alerts", "--rule", "quiet", "--json")
    return '"once"' in printed, (
        f"after a flood of {LOUD} rules, `alerts --rule quiet` prints "
        f"{len(printed.splitlines())} of the quiet rule's 1 violation, "
        f"exits with {code} and says {said.strip()!r}"
    )


main(scenario)
