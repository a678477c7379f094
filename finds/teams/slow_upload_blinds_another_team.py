#!/usr/bin/env python3
"""A token with `--types` makes gaps only for its own types, so other teams' rules stay exact.

A sender that may send only cards' `swipe` stalls for 4 s in the middle of one post, which is then
accepted. 10 s later the ledger posts a refund that has no charge. That must be a violation.
Control: the post does not stall.
"""

import http.client
import json
import time
from collections import Counter

from rig import CONTROL, brief, cluster, run, until

LEDGER = """event charge(id: key)
event refund(id: key)
rule paid per id {
  state start { on charge -> charged  on refund fail "never charged" }
  state charged { on refund -> done }
}"""
CARDS = 'event swipe(card: key)\nrule seen per card { state start { on swipe fail "seen" } }'


def stall_in(body):
    """Makes the HTTP client pause before the last bytes of this body."""
    send = http.client.HTTPConnection.send

    def slowly(connection, data):
        if data != body:
            return send(connection, data)
        send(connection, data[:-5])
        time.sleep(0 if CONTROL else 4)
        send(connection, data[-5:])

    http.client.HTTPConnection.send = slowly


def main():
    with cluster() as c:
        c.team("ledger")
        c.team("cards")
        c.apply(LEDGER, who="ledger")
        c.apply(CARDS, who="cards")
        c.issue("till", "emit", "--types", "swipe")
        c.send({"event": "charge", "id": "a"}, {"event": "refund", "id": "a"}, query="")
        time.sleep(3)
        swipe = {"event": "swipe", "card": "c"}
        stall_in(json.dumps(swipe).encode())
        c.send(swipe, query="", who="till")
        time.sleep(10)
        c.send({"event": "refund", "id": "b"}, query="")
        reported = until(lambda: c.violations("ledger.paid"), 6)
        time.sleep(2)
        found = c.verdicts("ledger.paid")
        print(*map(brief, found[-3:]), sep="\n")
        kinds = dict(Counter(each["verdict"] for each in found))
        return bool(reported) and len(found) == 1, f"the ledger's verdicts: {kinds}"


run(main)
