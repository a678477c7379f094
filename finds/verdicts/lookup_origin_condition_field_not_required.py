#!/usr/bin/env python3
"""An event that lacks a field which a rule has started to read is refused and is a gap.

The field is read by the `if` of an event that the rule only looks up. It does not count as read:
`apply` does not name it, and a record without it gets a 200, is thrown away, and is no gap. The
rule then reports a false violation.

  control  The sender has been updated, and sends the field.
"""

import time

from rig import CONTROL, MS, S, cluster, run, show, standing

RULES = """
event ordered(order: new key)
event packed(order: key, parcel: key%s
event delivered(parcel: key) with order from last packed by parcel within 2s
rule order_arrives per order { expect ordered followed by delivered within 2s }
"""


def main():
    with cluster() as running:
        running.apply(RULES % ")")
        said = running.apply(RULES % ', kind: text) if kind == "outbound"')
        print(said)
        time.sleep(1)
        start = running.now() + 400 * MS
        packed = dict(event="packed", order="o1", parcel="p1", time=start + 150 * MS)
        running.send("shop", dict(event="ordered", order="o1", time=start))
        status, answer = running.send(
            "depot", dict(packed, kind="outbound") if CONTROL else packed, expect=(200, 400, 422)
        )
        print("the post of packed:", status, answer)
        running.send("courier", dict(event="delivered", parcel="p1", time=start + 400 * MS))
        time.sleep(3)
        running.judged(start + 2 * S, limit_s=90)
        verdicts = running.verdicts()
        show(verdicts)
        for each in standing(verdicts):
            gaps = "a" if any(other.get("gaps") for other in verdicts) else "no"
            named = "named" if "kind" in said else "did not name"
            return (
                f"apply {named} the field, a record without it got {status} and made {gaps} gap, "
                f"and an order that arrived has the violation {each['message']!r}"
            )


run(main)
