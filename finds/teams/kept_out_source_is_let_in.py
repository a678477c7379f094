#!/usr/bin/env python3
"""A source that its token keeps out is a gap, which ends once it is let in.

It names `capture` and `audit`, and its token allows only `capture`. Then it gets a wider token.
Cases: a `bridge` over HTTP, and a `java` emitter. Control: its first token allows both.
"""

from rig import CONTROL, brief, case, cluster, run, say, text_of, until

CASE = case("bridge", "java")


def main():
    with cluster("--source-wait", "5s") as c:
        c.apply(
            "event hold(hold: key)\nevent capture(hold: key)\nevent audit(hold: key)\n"
            "rule sound per hold { expect hold followed by capture within 1s }"
        )
        c.issue("service", "emit", "--types", "capture,audit" if CONTROL else "capture")
        c.issue("wider", "emit", "--types", "capture,audit")
        if CASE == "java":
            c.java_service("service", "capture", "audit")

        def work():
            if CASE == "bridge":
                query = "source=outbox&incarnation=a&sequence=0&types=capture,audit&promise="
                c.post(query=query + text_of(c.now_ns()), who="service")

        until(work, 15)
        say(c.must("sources"))
        old = c.file("old.credentials", c.credentials("service").read_text())
        c.credentials("wider").replace(c.credentials("service"))
        c.must("credentials", "revoke", old)
        until(work, 40)
        c.send({"event": "hold", "hold": "h1"})
        reported = until(lambda: work() or c.violations(), 20)
        say(c.must("sources"), *map(brief, c.verdicts()))
        return bool(reported), f"a later timeout was {'' if reported else 'not '}a violation"


run(main)
