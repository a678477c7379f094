#!/usr/bin/env python3
"""Promises about joining, draining, replacing and restarting nodes, under a running total."""

import shutil
import signal
import ssl
import threading
import time

from probes import check, each, finish
from rig import PORT, brief, cluster, say, until

RULES = """event tick(k: key, n: int)
rule ticks per k { var last: int = 0 state start {
  on tick if n != last + 1 set last = n fail f"wrong {n} after {last}"
  on tick if n == floor(n / 10) * 10 set last = n fail f"{n}"  on tick set last = n } }"""
sent, refusals, ended = [0], [], threading.Event()


def load(c):
    tries = 0
    while not ended.wait(.2):
        body = [{"event": "tick", "k": k, "n": sent[0] + 1} for k in range(50)]
        query = f"on_arrival=true&source=load&incarnation=1&sequence={sent[0] * 50}"
        while True:
            tries += 1
            live = c.live() or [0]
            answer = c.post(*body, query=query, node=live[tries % len(live)], timeout=4)
            if answer[0] not in (0, 401, 429, 503):
                break
            time.sleep(.2)
        refusals.extend([answer] * (answer[0] != 200))
        sent[0] += 1


def exact(c, promise):
    c.settle(150)
    want = {(str(k), str(n)) for k in range(50) for n in range(10, sent[0] + 1, 10)}
    until(lambda: len(c.verdicts()) >= len(want) + 50, 60, 2)
    verdicts = c.verdicts()
    got = {(v["binding"].get("k"), v.get("message")) for v in verdicts}
    wrong = [brief(v) for v in verdicts if v["verdict"] != "violation" or "wrong" in v["message"]]
    check(promise, f"totals, {len(want)} verdicts", want <= got and len(got) == len(verdicts)
          and not wrong and not refusals, (len(want - got), wrong[:2], refusals[:1]))


def ident(c, node):
    return next(n["id"] for n in c.status()["nodes"] if f":{PORT + node}" in str(n))


def lone(c, folder, *options):
    done = c.cli("node", "--data", c.folder / folder, *options, who="node", timeout=90)
    return done.returncode, done.stderr[-300:]


def replace(c):
    r = lone(c, "node-1")
    check("P133", "a second process", r[0] in (2, 3), r)
    before = ident(c, 0)
    c.kill(0)
    (c.folder / "node-0").rename(c.folder / "old")
    c.start_node(0, "--bootstrap", ",".join(f"127.0.0.1:{PORT + n}" for n in range(3)))
    exact(c, "P1 P260 P458")
    check("P132", "the same member", ident(c, 0) == before)
    r = lone(c, "old", "--port", PORT + 9)
    check("P261", "the replaced machine", r[0] == 2, r)
    r = lone(c, "new", "--port", PORT + 9, "--join", f"127.0.0.1:{PORT + 8}")
    check("P135", "no peers", r[0] == 3, r)
    exact(c, "P261")


def grow(c):
    for node in 3, 4:
        c.join(node)
    time.sleep(20)
    exact(c, "P258")
    gone = [ident(c, 0), ident(c, 1)]
    done = c.cli("node", "drain", *gone, ident(c, 2), ident(c, 3))
    check("P259", "too many", done.returncode == 2, done)
    c.kill(1)
    c.must("node", "drain", *gone, timeout=200)
    check("P517", "drained", until(lambda: c.call("GET", "/healthz", node=0)[0] != 200, 10))
    c.kill(0)
    for node in 0, 1:
        shutil.rmtree(c.folder / f"node-{node}")
    exact(c, "P128 P259")


def vouch(c):
    first, *rest = c.live()
    ids = [ident(c, node) for node in rest]
    for node in c.live():
        c.nodes[node].send_signal(signal.SIGSTOP)
    for node in c.live():
        c.kill(node)
    for node in rest:
        c.start_node(node)
    check("P59", "status names it", until(lambda: "node vouch" in c.cli("status").stdout, 60))
    start = time.time()
    done = c.cli("node", "vouch", ids[0])
    check("P496", "an admin's vouch", done.returncode == 0, (time.time() - start, done))
    for node in ids:
        say(c.cli("node", "vouch", node, who="node"))
    was = sent[0]
    check("P59 P130", "events flow", until(lambda: sent[0] > was + 20, 90))
    c.start_node(first)
    exact(c, "P129 P130")


def pause(c):
    first = c.live()[0]
    c.nodes[first].send_signal(signal.SIGSTOP)
    got = [c.cli(*args.split()).returncode for args in ("status", "alerts", "rules list")]
    check("P137", "a paused node first", got == [0, 0, 0], got)
    c.nodes[first].send_signal(signal.SIGCONT)
    c.settle()
    for node in c.live():
        c.must("node", "can-stop", ident(c, node), "--wait")
        start = time.time()
        c.kill(node, signal.SIGTERM)
        check("P256", "gone in 10 s", time.time() - start < 10, time.time() - start)
        c.start_node(node)
    exact(c, "P81 P255")


def new_key(c):
    nodes = c.live()
    for node in nodes:
        c.kill(node, signal.SIGTERM)
    c.tool("credentials", "create", c.folder / "fresh")
    for file in (c.folder / "fresh").iterdir():
        file.rename(c.secrets / file.name)
    c.tls = ssl.create_default_context(cafile=c.secrets / "cluster.pem")
    c.tls.check_hostname = False
    for node in nodes:
        c.start_node(node)
    exact(c, "P156")


with cluster("--source-wait", "10s") as running:
    running.apply(RULES)
    threading.Thread(target=load, args=(running,), daemon=True).start()
    each([replace, grow, vouch, pause, new_key], running)
    ended.set()
finish()
