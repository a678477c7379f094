#!/usr/bin/env python3
"""`kafka-alerts` writes every verdict, stops behind none, and says when some have expired.

  large      One verdict's message is over 1 MB. The verdicts after it must still be written.
  limit      The topic takes 64 KB, and one verdict has 100 KB of evidence. The same.
  first      It is stopped while the cluster has no verdict yet. Some come and expire. It must
             write `missed-`.
  forgotten  The same after an earlier verdict, when Kafka has meanwhile forgotten the group's
             offsets. By default that
             takes 7 days, and verdicts expire after 30. Here it takes a minute.
  outage     It is restarted while every node is down for 8 s. "It runs until it is stopped", as
             `kafka` does.
With `control`, the verdict is small, there was an earlier verdict, Kafka remembers, and it is
not restarted.
"""

import json
import os
import signal
import time

from lab import CASE, CONTROL, ending, eventually, main, need

CASE = CASE or "large"
RULES = """
event pay(k: key, note: text)
rule noted per k { state start { on pay fail f"%s" } }
""" % ("{note} is not {note}" if CASE == "large" else "wrong")


def test(lab):
    forgets = (
        "offsets.retention.minutes=1\noffsets.retention.check.interval.ms=1000"
        if CASE == "forgotten" and not CONTROL
        else ""
    )
    kafka = lab.up(RULES, {}, broker=forgets)
    kafka.create("verdicts", 1, {"max.message.bytes": "65536"} if CASE == "limit" else {})
    writer = lab.command("kafka-alerts", "verdicts")
    written = lambda: [  # noqa: E731
        json.loads(value)["binding"].get("k") or key.decode()[:7]
        for key, value in kafka.read("verdicts")
    ]

    def fail(k, note=""):
        status, text, _ = lab.call(
            "POST", "/v1/events?on_arrival=true", json.dumps({"event": "pay", "k": k, "note": note})
        )
        need(status == 200, text)
        need(
            eventually(lambda: any(v["binding"] == {"k": k} for v in lab.verdicts())), "no verdict"
        )

    if CASE != "first" or CONTROL:
        fail("before")
        need(eventually(written), "nothing is written")
    if CASE == "outage":
        [os.kill(int(lab.read(f"data/node-{n}/pid")), signal.SIGKILL) for n in range(3)]
        if not CONTROL:
            writer.kill()
            writer = lab.command("kafka-alerts", "verdicts", wait=False)
        time.sleep(8)
        [
            lab.start(
                ["./slicewatch", "node", f"--data={lab.folder}/data/node-{n}"], f"node-{n}.log"
            )
            for n in range(3)
        ]
        fail("last")
        return bool(
            eventually(lambda: "last" in written(), 15)
        ), f"the topic has {written()}; {ending(writer)}"
    if CASE in ("large", "limit"):
        fail("big", "" if CONTROL else "\x01" * 100_000 if CASE == "large" else "x" * 100_000)
        time.sleep(3)
        fail("after")
        time.sleep(3)
        writer = writer if writer.poll() is None else lab.command("kafka-alerts", "verdicts")
        time.sleep(3)
        fail("last")
        return bool(
            eventually(lambda: "last" in written(), 15)
        ), f"after one restart the topic has {written()}; {ending(writer)}"
    time.sleep(3)
    writer.terminate()
    writer.wait()
    fail("expired")
    lab.run("retention", "--keep-verdicts=" + ("70s" if forgets else "5s"))
    need(eventually(lambda: not lab.verdicts(), 150), "the verdict did not expire")
    lab.run("retention", "--keep-verdicts=30d")
    time.sleep(3)
    fail("after")
    writer = lab.command("kafka-alerts", "verdicts")
    need(eventually(lambda: "after" in written(), 30), ending(writer))
    return (
        "missed-" in written(),
        f"one verdict expired unwritten, and the topic has {written()}; {ending(writer)}",
    )


main(test)
