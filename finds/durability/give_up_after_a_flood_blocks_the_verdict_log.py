#!/usr/bin/env python3
"""After `node give-up`, what only those nodes held is a gap, and all else is kept and can be
listed.

A flood once made the verdict log spare a quiet rule's verdict in a bundle. The log then moves on
to other nodes, and both disks with its earlier part are lost and given up. No list of verdicts
ever ends again, and the log outgrows its limit.

With `control` the flood is too small to reach the limit, so there is no bundle.
"""

import json
import os
import shutil
import signal
import time

from lab import CONTROL, MIB, PORT, CannotRun, main, say, until

RULES = """event boom(id: key)
event rare(id: key)
rule quiet per id { state start { on rare fail "rare" } }
rule loud per id { state start { on boom fail "boom" } }"""


def scenario(lab):
    lab.found(5, "--source-wait", "5s", rules=RULES, together=True)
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
                    min(lab.procs),
                    "POST",
                    "/v1/events?on_arrival=true",
                    body,
                    15,
                    {"Idempotency-Key": key},
                )[0]
                == 200
            ),
            40,
        ):
            raise CannotRun(f"a post was not accepted: {lab.waits(min(lab.procs))}")

    def flood(posts):
        for _ in range(posts):
            post("boom", [os.urandom(200).hex() for _ in range(4000)])
            time.sleep(0.2)
        time.sleep(5)

    post("rare", ["before"])
    time.sleep(2)
    flood(3 if CONTROL else 16)
    lab.calm(0)
    status = lab.status(0)
    ports = {node["id"]: int(node["endpoint"].split(":")[1]) - PORT for node in status["nodes"]}
    lost = status["verdict_log"]["nodes"]
    for node in lost:
        lab.kill(ports[node], how=signal.SIGTERM)
        shutil.rmtree(lab.data(ports[node]))
    time.sleep(8)
    via = min(lab.procs)
    say(f"the verdict log was on {lost}, and is now on {lab.status(via)['verdict_log']['nodes']}")
    if not until(lambda: lab.cli("node", "give-up", *lost)[0] == 0, 20):
        raise CannotRun("give-up was refused")
    lab.calm(via, 30)
    post("rare", ["after"])
    time.sleep(5)
    code, printed, said = lab.cli("alerts", "--rule", "quiet", "--json", seconds=45)
    flood(30)
    size = json.loads(lab.call(via, "GET", "/v1/retention")[1])["bytes"] // MIB
    return '"after"' in printed and size < 64, (
        f"after give-up, `alerts` {'printed' if 'after' in printed else 'did not print'} "
        f"the new violation (exit: {code}; {said.strip()[-120:]!r}). "
        f"The log has {size} MiB, with a limit of 32. Waits: {lab.waits(via)}"
    )


main(scenario)
