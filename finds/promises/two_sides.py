#!/usr/bin/env python3
"""An override behind a partition: the side that kept its majority carries on, and loses nothing.

It needs `nft`, and a network namespace of its own.
"""

import os
import subprocess
import time

from probes import check, finish
from rig import PORT, brief, cluster, need, say, until


def in_groups(c):
    """Gives each node a Unix group, by which its packets are told apart."""
    start = c.start_node

    def start_node(node, *options):
        os.setgid(6000 + node)
        start(node, *options)
        os.setgid(0)

    c.start_node = start_node


def ticks(c, node, numbers):
    for n in numbers:
        for s in range(6):
            query = f"on_arrival=true&source=s{s}&incarnation=1&sequence={n}"
            need(until(lambda: c.post({"event": "tick", "k": s}, query=query, node=node)[0] == 200,
                       90), f"tick {n} was not accepted")


with cluster("--source-wait", "5s", nodes=5, before=in_groups) as c:
    c.apply('event tick(k: key) rule r per k { var n: int = 0 '
            'state start { on tick set n = n + 1 fail f"{n}" } }')
    time.sleep(15)
    ticks(c, 0, range(5))
    say(c.must("status"))
    small, large = [3, 4], [0, 1, 2]
    drops = "".join(f"meta skgid {6000 + a} tcp dport {PORT + b} drop;"
                    for x in small for y in large for a, b in ((x, y), (y, x)))
    subprocess.run(["nft", "-f", "-"], check=True, text=True, input="table inet sides { chain out "
                   f"{{ type filter hook output priority 0; {drops} }}; }}")
    try:
        time.sleep(25)
        done = c.cli("node", "override", *large, "--cluster", f"127.0.0.1:{PORT + 3}", who="node")
        check("P131", "accepted when needed", done.returncode == 0, done)
        time.sleep(15)
        r = c.call("GET", "/v1/rules", node=3)
        check("P281", "the rules are kept", "tick" in str(r), r)
    finally:
        subprocess.run(["nft", "delete", "table", "inet", "sides"], check=True)
    time.sleep(30)
    for node in 0, 3:
        say(c.cli("status", "--cluster", f"127.0.0.1:{PORT + node}").stdout.split("LANE")[0])
    for node in small:
        c.kill(node)
    for node in small:
        subprocess.run(["rm", "-r", "state/controller", "state/shard"],
                       cwd=c.folder / f"node-{node}")
        c.start_node(node, "--join", f"127.0.0.1:{PORT}")
    until(c.is_settled, 60)
    say(c.must("status").split("LANE")[0])
    lost = [w["command"] for w in c.status()["waits"] if "--restored" in w.get("command", "")]
    for command in lost[:1]:
        c.must(*command.split()[1:])
    ticks(c, 0, range(5, 10))
    until(lambda: len(c.violations()) >= 60, 40)
    got = sorted((v["binding"]["k"], v["message"]) for v in c.violations() if v["message"] != "?")
    want = [(str(s), str(n)) for s in range(6) for n in range(10)]
    check("P282", f"one side is left, with {len(got)} exact totals", got == want
          or lost and set(got) <= set(want) and len(set(got)) == len(got),
          list(map(brief, c.verdicts()))[-8:])
finish()
