#!/usr/bin/env python3
"""A record whose schema is unknown is a gap, and stops no partition. Good records count.

  values  1,500 values that each seem to name another schema, as bare Avro does, and then a good
          record.
  keys    Only good Avro values, whose keys are 8-byte numbers, as Kafka's LongSerializer writes
          them.
  slow    The same keys, and a registry that takes 0.4 s.
The stand-in registry answers in 5 ms. With `control`, the values name one unknown schema, and
the keys are text.
"""

import struct
import time

from lab import CASE, CONTROL, Registry, avro, avro_record, ending, eventually, framed, main

ANSWER_S, WAIT_S = (0.4, 150) if CASE == "slow" else (0.005, 60)
RULES = """
event pay(k: key, amount: int)
rule small per k { state start { on pay if amount > 100 fail "too much" } }
"""


def test(lab):
    kafka = lab.up(RULES, {"pay": 1})
    registry = Registry(
        {1: avro_record("Pay", k="string", amount="long")}, lambda _: time.sleep(ANSWER_S)
    )
    relay = lab.command(
        "kafka", "pay", "--event-column=@topic", "--max-delay=2s", "--schema-registry", registry.url
    )
    if CASE != "values":
        records = [
            (str(i << 24) if CONTROL else struct.pack(">q", i << 24), framed(1, avro(f"k{i}", 1)))
            for i in range(1000, 2500)
        ]
    else:
        records = [framed(1000 if CONTROL else i, b"x") for i in range(1000, 2500)]
    kafka.send("pay", *records, framed(1, avro("last", 500)))
    got = eventually(lambda: [v for v in lab.verdicts() if v["binding"] == {"k": "last"}], WAIT_S)
    return bool(got), (
        f"the last record was {'' if got else 'not '}judged within {WAIT_S} s; the registry was "
        f"asked {len(registry.asked)} times"
        f" for {len(set(registry.asked))} schemas; {ending(relay)}"
    )


main(test)
