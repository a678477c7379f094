#!/usr/bin/env python3
"""Promises about kept events, many silent sources, a runaway rule and retention."""

import json
import shutil
import time

from probes import check, each, finish
from rig import Webhook, brief, cluster, say, text_of, until


def kept(c):
    text = ('event a(k: key, v: int) event b(k: key)\n'
            'rule big per k { state start { on a if v > 5 fail "big" } }\n'
            'rule held per k { expect b only after a within 1h }')
    c.must("retention", "--keep-events", "1h")
    c.apply(text)
    for v in range(10):
        c.send({"event": "a", "k": v, "v": v}, query=f"on_arrival=true&source=s{v}")
    middle = text_of(c.now_ns())
    time.sleep(2)
    c.send({"event": "b", "k": 1})
    time.sleep(5)
    before = c.verdicts()

    def tried(edited, *options):
        done = c.cli("rules", "backtest", c.file("main.rules", edited), "--json", *options)
        return done.returncode, list(map(json.loads, done.stdout.splitlines())), done.stderr

    r = tried(text, "--since=1h", "--diff")
    check("P235", "the same file", r[:2] == (0, []), r)
    r = tried(text.replace("> 5", "> 3"), "--since=1h", "--diff")
    check("P235", "a lower limit", r[0] == 1 and len(r[1]) == 2 and "added" in str(r[1]), r)
    got = [tried(text, "--since", middle, *more)[0] for more in ([], ["--fresh"])]
    check("P234", "the start is a gap", got == [0, 1], got)
    r = tried(text + " event z(k: key) rule y per k { expect a followed by z within 1s }",
              "--since=1h")
    check("P236", "an undeclared event", r[0] == 2, r)
    check("P232", "nothing is stored", c.verdicts() == before)
    for node in range(3):
        c.kill(node)
        shutil.rmtree(c.folder / f"node-{node}")
        c.join(node)
        c.settle()
        r = tried(text, "--since=1h")
        found = sorted(v["binding"]["k"] for v in r[1] if v["verdict"] == "violation")
        check("P237", f"{node + 1} disks replaced: exit {r[0]}, {found}", found == list("6789")
              or node and r[0] == 3 and set(found) <= set("6789"), r)


def silence(c):
    c.apply("event s(k: key) event t(k: key) rule f per k { expect s followed by t within 1s }",
            name="s.rules")
    queries = [f"source=q&incarnation={n}&sequence=0&types=t" for n in range(100)]
    for query in queries:
        c.send(query=f"{query}&promise={time.time_ns()}")
    c.send({"event": "s", "k": "x"})
    until(lambda: [v for v in c.verdicts("f") if v.get("suspect")], 60)
    check("P201", "a shared gap", '"*"' in json.dumps(c.verdicts("f")))
    got = len(c.ok("GET", "/v1/sources")["sources"])
    check("P201", "each is listed", got == 100, got)
    for query in queries[:-9] + queries[-8:]:
        c.send(query=query + "&close=true")
    time.sleep(5)
    check("P201", "one is still silent", not c.violations("f"))
    c.send(query=queries[-9] + "&close=true")
    check("P201", "the last returns", until(lambda: c.violations("f"), 30))
    named = {g["id"] for v in c.verdicts("f") for g in v.get("gaps", [])}
    listed = c.must("gaps", "list")
    check("P205", f"{len(named)} gaps", all(gap in listed for gap in named))


def runaway(c):
    c.apply("""event spin(k: key) rule spins per k { var n: int = 0 state start { on spin -> s }
        state s { after 1ms set n = n + 1 -> s } }""", name="spin.rules")
    c.apply('event p(k: key) rule prompt per k { state start { on p fail "x" } }', name="p.rules")
    c.send(*[{"event": "spin", "k": k} for k in range(60000)])
    delays, end = [], time.time() + 100
    while time.time() < end and not c.verdicts("spins"):
        c.ok("POST", f"/v1/events?on_arrival=true&source=p&incarnation=1&sequence={len(delays)}",
             {"event": "p", "k": len(delays)})
        start = time.time()
        until(lambda: len(c.verdicts("prompt")) > len(delays), 60)
        delays.append(time.time() - start)
    say("the other rule's worst delay:", max(delays))
    check("P224", "suspended", '"suspended"' in json.dumps(c.verdicts("spins")), c.must("status"))
    check("P223", "the other is exact", len(c.violations("prompt")) == len(c.verdicts("prompt"))
          == len(delays))
    c.must("rules", "resume", "spins")
    c.send(*[{"event": "spin", "k": k} for k in range(60000)])
    time.sleep(12)
    c.must("rules", "remove", "spin.rules")
    check("P107 P226", "abandoned", until(lambda: "abandoned" in str(c.verdicts("spins")), 30),
          list(map(brief, c.verdicts("spins"))))


def retention(c):
    hook = Webhook()
    hook.status = 503
    c.apply('event o(k: key) rule old per k { state start { on o fail "x" } }', name="o.rules")
    c.must("destinations", "add", "hook", "--webhook", hook.url)
    for k in range(20):
        c.send({"event": "o", "k": k})
        time.sleep(.5)
    c.must("retention", "--keep-verdicts", "5s")
    check("P515", "they expire", until(lambda: not c.verdicts(), 40))
    check("P125 P532", "a reader is told",
          c.exchange("GET", "/v1/verdicts?from=1")[2]["Slicewatch-Skipped"] == "true")
    hook.status = 204
    check("P125 P508", "a destination is told", until(
        lambda: len(hook.verdicts()) >= 20 or "expired" in str(hook.bodies), 60), hook.bodies)


with cluster("--source-wait", "15s") as running:
    each([kept, silence, runaway, retention], running)
finish()
