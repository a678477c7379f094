#!/usr/bin/env python3
"""An accepted post of under 4 MiB is applied, stops no node, and alerts go on.

Its events lack their rule's first key, so they go to every shard. A lane's feed makes a batch of
the whole entry for each shard, and puts all of a node's batches into one message. The lane's
primary runs out of heap, and so does the node that takes the lane over, usually after a restart
of all too.

  (no argument)  32 shards, on nodes of 1 GiB.
  defaults       The 12 shards that three nodes of 8 cores get by default. Each record is three
                 events, of three rules.

With `control` the same events come in 40 posts.
"""

import json
import os
import sys
import time

from lab import CONTROL, CannotRun, main, say, until

RULES = """event hold(account: key, hold: key)
event release(hold: key, reason: text) if reason != ""
event close(account: key)
event arm(id: key)
rule no_open_hold per account, hold {
  state start { on hold -> open }
  state open  { on release -> done
                on close fail "closed with an open hold" -> done
                after 1h -> done } }
rule due per id { state start { on arm -> armed } state armed { after 1s fail "due" -> done } }"""
DEFAULTS = "defaults" in sys.argv
if DEFAULTS:
    RULES += "".join(
        f"""
event release{n} from "release"(hold: key, reason: text) if reason != "{n}"
rule other{n} per account, hold {{
  state start {{ on hold -> open }}
  state open  {{ on release{n} -> done
                on close fail "closed" -> done
                after 1h -> done }} }}"""
        for n in range(2)
    )


def scenario(lab):
    lab.memory, lab.cores = "1g", 8 if DEFAULTS else 2
    lab.found(
        3,
        *([] if DEFAULTS else ["--shards", "32"]),
        "--source-wait",
        "5s",
        rules=RULES,
        together=True,
    )

    def post(lines):
        key = os.urandom(8).hex()
        return until(
            lambda: any(
                lab.call(
                    node,
                    "POST",
                    "/v1/events?on_arrival=true",
                    "\n".join(lines),
                    10,
                    {"Idempotency-Key": key},
                )[0]
                == 200
                for node in range(3)
            ),
            12,
        )

    def alerts(name):
        alive = [node for node in range(3) if node not in lab.dead()]
        return (
            sum(v["binding"].get("id", "").startswith(name) for v in lab.verdicts(alive[0]))
            if alive
            else 0
        )

    def probe(name, seconds):
        """Starts 100 deadlines of 1 s."""
        if not post([f'{{"event":"arm","id":"{name}-{n}"}}' for n in range(100)]):
            return "no events are accepted"
        until(lambda: alerts(name) == 100 or len(lab.dead()) > 1, seconds, 2)
        return f"{alerts(name)} of 100 alerts came"

    if probe("before", 20) != "100 of 100 alerts came":
        raise CannotRun("the cluster gave no alerts at its start")
    lines = [
        json.dumps(
            {"event": "release", "hold": f"h{n}", "reason": os.urandom(475).hex()},
            separators=(",", ":"),
        )
        for n in range(4000)
    ]
    size = 100 if CONTROL else 4000
    for start in range(0, 4000, size):
        accepted = post(lines[start : start + size])  # noqa: E203
        time.sleep(0.3)
    time.sleep(5)
    after, dead = probe("after", 40), lab.dead()
    if after == "100 of 100 alerts came" and not dead:
        return (
            True,
            f"the events were {'accepted' if accepted else 'refused'}, {after}, and no node "
            "stopped",
        )
    say("status:", [lab.waits(node)[:4] for node in range(3) if node not in dead][:1])
    lab.kill(*range(3))
    for node in range(3):
        lab.start(node)
    time.sleep(12)
    return (
        False,
        f"after one post, {after} and nodes {dead} had stopped. After a restart of all, "
        f"{probe('again', 30)} and nodes {lab.dead()} had stopped",
    )


main(scenario)
