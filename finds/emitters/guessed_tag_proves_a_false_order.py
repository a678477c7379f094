#!/usr/bin/env python3
"""A wrong wall clock makes no false violation, also before first contact.

A Python service whose wall clock is 10 s fast gives a tag before its host's agent has ever run.
The tag waits in a queue. A consumer then places a `hold` with it. 0.3 s AFTER that, the first
service closes the account. The tag passes for proof that the close came first: "hold on a closed
account".

control: the wall clock is right.
"""

import sys
import time

from rig import CONTROL, run, standing

RULES = """
event hold(account: key)
event close(account: key)
rule stays_closed per account { expect no hold after close for 1h }
"""

ACCOUNTS = """
import time
from slicewatch import Emitter
emitter = Emitter("accounts", ["close"])
print(emitter.tag(), "given")
assert emitter.wait_until_watched(30)
emitter.emit("close", {"account": "another"})
print("watched")
input()
print(emitter.emit("close", {"account": "a1"}), "closed")
input()
"""

CONSUMER = """
import os
from slicewatch import Emitter
emitter = Emitter("holds", ["hold"], cluster=os.environ["SLICEWATCH_CLUSTER"])
assert emitter.wait_until_watched(30)
print("watched")
print(emitter.emit("hold", {"account": "a1"}, after=input()), "held")
input()
"""


def test(rig):
    rig.up(RULES)
    consumer = rig.python(CONSUMER)
    rig.await_output(consumer, "watched")
    accounts = rig.start(
        "faketime",
        "-f",
        "+0s" if CONTROL else "+10s",
        sys.executable,
        "-u",
        "-c",
        "import select, time; time.sleep = lambda s: select.select([], [], [], s)" + ACCOUNTS,
        FAKETIME_DONT_FAKE_MONOTONIC="1",
    )
    tag = rig.await_output(accounts, "given").split()[0]
    given = time.monotonic()
    rig.agent()
    rig.await_output(accounts, "watched")
    if time.monotonic() > given + 9:
        raise RuntimeError("the agent was too slow to start")
    time.sleep(given + 9.15 - time.monotonic())
    rig.tell(consumer, tag)
    print(rig.await_output(consumer, "held").strip())
    time.sleep(0.3)
    rig.tell(accounts)
    print(rig.await_output(accounts, "closed").strip())
    time.sleep(5)
    verdicts = rig.verdicts()
    left = standing(verdicts)
    return (
        not left,
        f"the hold came 0.3 s before the close; {len(left)} violations among "
        f"{len(verdicts)} verdicts",
    )


run(test)
