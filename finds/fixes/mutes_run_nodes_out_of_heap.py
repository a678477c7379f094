#!/usr/bin/env python3
"""Promised: no node stops by itself, and a team may have 100 mutes and renew them.

Five teams each mute 100 keys with a reason of 900 characters, and then renew those mutes twice.
The nodes have 1 GiB. With `control` the mutes have no reasons.
"""

import itertools
import json
import time

from rig import CONTROL, Cluster, finish, need, say

TEAMS = [f"t{n}" for n in range(5)]
REASON = "" if CONTROL else "x" * 900


def ask(path, **body):
    return cluster.call(0, path, json.dumps(body), {"Content-Type": "application/json"}, 30)


def dead():
    return [n for n, node in cluster.nodes.items() if node.poll() is not None]


with Cluster("event charge(id: key)") as cluster:
    for team in TEAMS:
        need(ask("/v1/teams/set", name=team)[0] == 200, "the team was not added")
        cluster.apply("rule once per id { expect charge at most once in any 1h }", "--team", team)
    for count, (_, team, n) in enumerate(itertools.product(range(3), TEAMS, range(100))):
        mute = dict(rule="once", key={"id": f"k{n}"}, for_ms=3_600_000, reason=REASON)
        status, text = ask(f"/v1/rules/mute?team={team}", **mute)
        if dead():
            break
        need(status in (200, 503), text)
    time.sleep(2)
    stopped = dead()
    for n in stopped:
        say(f"node {n}:", (cluster.folder / f"node-{n}.log").read_text().splitlines()[-1])
        cluster.start(n)
    time.sleep(25 if stopped else 0)
    again = dead()
    posted = cluster.post_once([{"event": "charge", "id": "a"}])
finish(
    stopped,
    f"nodes {stopped} stopped after {count + 1} mutes, and {again} again after a restart. "
    f"A post then gets {posted[0]}",
)
