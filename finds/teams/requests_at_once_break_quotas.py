#!/usr/bin/env python3
"""Quotas hold, and `teams set` changes only the quotas that it names, when people act at once.

  set           Two operators set different quotas of one team. Both get 200, and one is lost.
  destinations  A team adds 30 destinations, against a quota of 10.
  remove        An operator removes an empty team while the team applies a file.
Control: the same requests, one after another.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Webhook, case, cluster, run

CASE = case("set", "destinations", "remove")


def together(c, requests):
    with ThreadPoolExecutor(1 if CONTROL else len(requests)) as pool:
        calls = [
            pool.submit(c.call, *each[1:], who=each[0], node=n % 3)
            for n, each in enumerate(requests)
        ]
        return [call.result()[0] for call in calls]


def main():
    hook = Webhook()
    with cluster() as c:
        c.team("cards")
        if CASE == "set":
            lost = 0
            for n in range(101, 121):
                wanted = [
                    ("admin", "POST", "/v1/teams/set", {"name": "cards", "quotas": {q: n}})
                    for q in ("rules", "instances")
                ]
                both_done = together(c, wanted) == [200, 200]
                time.sleep(0.3)
                quotas = c.ok("GET", "/v1/teams")["teams"][0]["quotas"]
                lost += both_done and (quotas["rules"], quotas["instances"]) != (n, n)
            return (
                not lost,
                f"in {lost} of 20 rounds a quota was lost, though both requests got 200",
            )
        if CASE == "destinations":
            body = {"kind": "webhook", "urls": [hook.url], "secret": "s" * 16}
            path = "/v1/destinations/add?team=cards"  # Only an operator may name loopback.
            together(
                c,
                [
                    ("admin", "POST", path, {"name": f"d{n}", **body})
                    for n in range(30)
                ],
            )
            time.sleep(1)
            count = len(c.ok("GET", "/v1/destinations")["destinations"])
            return 0 < count <= 10, f"the team has {count} destinations, and a quota of 10"
        orphans = 0
        for n in range(5):
            c.ok("POST", "/v1/teams/set", {"name": "cards"})
            c.ok("PUT", "/v1/rules", {"files": {}, "prune": True}, who="cards")
            apply = (
                "cards",
                "PUT",
                "/v1/rules",
                {"files": {"main.rules": f"event swipe{n}(id: key)"}},
            )
            orphans += together(
                c, [apply, ("admin", "POST", "/v1/teams/remove", {"name": "cards"})]
            ) == [200, 200]
        return (
            not orphans,
            f"in {orphans} of 5 rounds the team was removed, and its file is in force",
        )


run(main)
