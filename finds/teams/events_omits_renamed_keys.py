#!/usr/bin/env python3
"""`events RULE KEY=VALUE` prints the slice's events.

The rule binds its parameter to a field of another name, as docs/rules.md shows. Control: the fields
have the parameter's name.
"""

import json
import time

from rig import CONTROL, cluster, need, run, until

RENAMED = """event freeze(wallet: key)
event transfer(payer: key, wallet: key, n: int)
event withdraw(payer: key, n: int)
rule frozen per wallet { expect no transfer(wallet = payer) or withdraw(wallet = payer) after freeze for 1h }"""  # noqa: E501
PLAIN = """event freeze(wallet: key)
event transfer(wallet: key from "payer", payee: key from "wallet", n: int)
event withdraw(wallet: key from "payer", n: int)
rule frozen per wallet { expect no transfer or withdraw after freeze for 1h }"""


def main():
    with cluster() as c:
        c.must("retention", "--keep-events", "1h")
        c.apply(PLAIN if CONTROL else RENAMED)
        time.sleep(4)
        c.send(
            {"event": "freeze", "wallet": "w1"},
            {"event": "transfer", "payer": "w1", "wallet": "w2", "n": 1},
            {"event": "withdraw", "payer": "w1", "n": 2},
            {"event": "transfer", "payer": "w3", "wallet": "w1", "n": 3},
        )
        need(
            until(lambda: len(c.violations()) == 2, 20), "the rule did not give its two violations"
        )
        time.sleep(2)
        done = c.cli("events", "frozen", "wallet=w1", "--json")
        print(done.stdout[:1500], done.stderr)
        need(done.returncode == 0, "events failed")
        lines = [line for line in map(json.loads, done.stdout.splitlines()) if "fields" in line]
        shown = [line["event"] + str(line["fields"].get("n", "")) for line in lines]
        wanted = ["freeze", "transfer1", "withdraw2"]
        return shown == wanted, f"the slice has {wanted}, and events printed {shown}"


run(main)
