#!/usr/bin/env python3
"""Violations that a silent source's gap holds back must come once that gap proves empty.

Each rule has one such violation, and is then edited in its own way, or the nodes are changed.
"""

import shutil
import time

from probes import check, finish
from rig import ARGS, brief, cluster, need, say, until

TEXT = "event @a(k: key) event @b(k: key) rule @ per k { expect @a followed by @b within 2s }"
NAMES = ["same", "longer", "shorter", "fresh", "twice", "back", "moved", "field", "suspended"]

with cluster("--source-wait", "5s") as c:
    def put(name, old="", new="", **more):
        text = TEXT.replace(old, new).replace("@", name)
        c.ok("PUT", "/v1/rules", {"files": {more.pop("file", name) + ".rules": text}, **more})

    def settle():
        time.sleep(10)
        need(until(lambda: all(w["rules"] or "quiet" in w["reason"] for w in c.status()["waits"]),
                   60), "copies are missing")

    for name in NAMES:
        put(name)
    query = "source=quiet&incarnation=1&sequence=0&types=" + ",".join(n + "b" for n in NAMES)
    c.send(query=f"{query}&promise={c.now_ns()}")
    time.sleep(1)
    c.send(*[{"event": name + "a", "k": "x"} for name in NAMES])
    need(until(lambda: sum("suspect" in v for v in c.verdicts()) >= len(NAMES), 60), "no suspects")
    put("longer", "2s", "3s")
    put("shorter", "2s", "1s")
    put("fresh", "2s", "1s", fresh=True)
    for name, last in ("twice", "500ms"), ("back", "2s"):
        put(name, "2s", "1s")
        put(name, "2s", last)
    put("moved", file="other", remove=["moved.rules"])
    put("field", "k: key", "o: optional int, k: key")
    c.must("rules", "suspend", "suspended")
    c.must("rules", "resume", "suspended")
    time.sleep(30)
    if "turnover" in ARGS:
        c.join(3)
        for node in range(3):
            settle()
            c.kill(node)
            shutil.rmtree(c.folder / f"node-{node}")
            c.join(node)
        settle()
    c.send(query=query + "&close=true")
    until(lambda: len(c.violations()) == len(NAMES), 30)
    say(c.must("status"))
    for name in NAMES:
        check("P36", name, len(c.violations(name)) == 1, list(map(brief, c.verdicts(name))))
finish()
