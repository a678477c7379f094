#!/usr/bin/env python3
"""One rule cannot harm another, and a team's token changes only its own rules.

Team cards applies one file of its own. The ledger's senders, which have not changed, are refused
from then on, and the ledger's rule reports no violation. The cases:
  field    cards adds a shadow rule that reads a field which the ledger has declared, and does
           not send yet.
  declare  cards declares `debug`, which the ledger's service has always posted, with a field
           that it lacks.
  many     cards declares 2,100 event types, within its quotas. The ledger's bridge names no
           `types`.
Control: cards applies a harmless file.
"""

from rig import CONTROL, brief, case, cluster, need, run, text_of, until

CASE = case("field", "declare", "many")
LEDGER = (
    "event hold(hold: key, amount: int%s)\nrule sound per hold { state start { on hold if "
    'amount > 5000 fail "too large" } }'
)
CARDS = {
    "field": (
        'rule trial per hold { shadow state start { on hold if channel == "web" fail "web" } }'
    ),
    "declare": "event debug(card: key)",
    "many": "".join(f"event card_event_{n}(card: key)\n" for n in range(2100)),
}[CASE]


def main():
    with cluster() as c:
        c.team("ledger")
        c.team("cards")
        c.apply(LEDGER % "", who="ledger")
        c.apply(LEDGER % ", channel: text", who="ledger")

        def post(n):
            hold = {"event": "hold", "hold": f"h{n}", "amount": 9000}
            if CASE != "many":
                return c.post(hold, {"event": "debug", "text": "held"})
            now = c.now_ns() + 500_000_000
            query = f"source=outbox&incarnation=run{n}&sequence=0&promise={text_of(now)}&close=true"
            return c.post({**hold, "time": now}, query=query)

        need(
            post(1)[0] == 200 and until(c.violations, 20), "the ledger's rule did not work at first"
        )
        done = c.try_apply("event swipe(card: key)" if CONTROL else CARDS, who="cards")
        print(done.stdout, done.stderr)
        need(done.returncode in (0, 2), "cards' apply did not finish")
        status, answer = post(2)
        reported = until(lambda: len(c.violations("ledger.sound")) == 2, 8)
        print(*map(brief, c.verdicts("ledger.sound")), sep="\n")
        return status == 200 and bool(reported), (
            f"cards' apply exited with {done.returncode}; the ledger's next post got "
            f"{status} {answer.get('error', '')};"
            f" its violation was {'' if reported else 'not '}reported"
        )


run(main)
