#!/usr/bin/env python3
"""Dismissing gaps that held nothing ends no doubt from those that held something.

The case is a seed. One source drops events or overflows. Another has gaps that hold
nothing, and other keys race. Those are dismissed. Each violation must be one of the true trace.
"""

import json
import random
import subprocess
import time

from rig import CASE, run
from sources import Bridge, catch_up, now, standing

SEED = int(CASE or 1)
RANDOM = random.Random(SEED)
TYPES = "open,pay,back,shut"
RULES = """
event open(k: key, u: key, n: int)
event pay(k: key, n: int) with n as most, u from last open by k within 9s
event back(k: key, n: int) with most, n as paid from last pay by k within 9s
event shut(k: key, n: int)
rule over per k { state start { on pay if n > most fail "x" } }
rule chain per k { state start { on back if n > most fail "x" } }
rule total per k { var t: int = 0
  state start { on pay set t = most -> s }
  state s { on pay if t + most > 12 fail "x" -> done  on pay set t = t + most
            after 9s -> done } }
rule user per u { expect open followed by pay within 5s }
rule twice per u { expect pay at most 2 times in any 7s }
rule sums per k { window w = sum(pay or back.n) in any 8s
  state start { on pay if w > 12 fail "x" -> q } state q { after 9s -> done } }
rule steers per k { window w = sum(pay.n) in any 3s
  state start { on back if w > 5 -> q } state q { on shut fail "x" -> done after 12s -> done } }
rule both per k { window w = sum(pay.most) in any 8s
  state start { on shut if w > 9 fail "x" -> q } state q { after 5s -> done } }
rule few per u { window w = count(pay if most > 3) in any 8s
  state start { on open if w < 1 fail "x" } }
rule kept per k { window w = max(pay.n) in any 4s  var m: int = 0
  state start { on back if has(w) set m = w -> q }
  state q { on shut if n > m fail "x" -> done after 15s -> done } }
rule plain per k { expect open followed by shut within 5s }
rule never per k { expect no pay after shut until open for 10s }
"""


def steps(cluster):
    def event(at):
        key = RANDOM.randrange(60)
        return {
            "event": RANDOM.choice(["open", "pay", "pay", "back", "shut"]),
            "k": f"k{key}",
            "u": f"u{key}-{RANDOM.randrange(2)}",
            "n": RANDOM.randrange(-2, 10),
            "time": at,
        }

    def overflow(name, kind, pieces):
        bridge = Bridge(cluster, name, kind)
        lost = {"event": kind, "k": "x", "u": "x", "n": 0, "time": bridge.promise(), "lost": True}
        for _ in range(pieces):
            promise = max(now(cluster), lost["time"])
            own = [{**event(lost["time"]), "event": kind}] * (name == "real")
            truth.extend(own)
            lines = [lost] * (10 if bridge.sent else 1010) + [{**e, "lost": True} for e in own]
            bridge.send(lines, f"promise={promise}")
            lost["time"] = promise + 1
            time.sleep(0.12)
        bridge.send([])

    cluster.apply(RULES)
    cluster.post(query=f"max_delay_ms=1500&types={TYPES}")
    truth, dismissed = [], 0
    for _ in range(9):
        real = Bridge(cluster, "main", TYPES)
        start = real.promise()
        racer = {"k": "x", "time": now(cluster)}
        racers = [
            {**racer, "event": kind, "u": f"x{n}", "n": n, "source": f"{kind}{n}"}
            for kind in TYPES.split(",")
            for n in (-9, 4, 20)
        ]
        cluster.post(*racers, query="max_delay_ms=1500")
        if SEED % 3 and RANDOM.random() < 0.6:
            overflow("empty", RANDOM.choice(TYPES.split(",")), RANDOM.choice([1, 20]))
        if SEED % 3 == 2 and RANDOM.random() < 0.3:
            overflow("real", RANDOM.choice(TYPES.split(",")), 20)
        time.sleep(2)
        events = [event(at) for at in sorted(RANDOM.sample(range(start, now(cluster)), 300))]
        truth += events
        real.send([{**e, "lost": True} if RANDOM.random() < 0.06 else e for e in events])
        catch_up(cluster)
        for gap in cluster.must("GET", "/v1/gaps")["gaps"]:
            if gap["cause"] == "unsure" or gap["sources"] == ["empty"]:
                dismissed += cluster.call("POST", "/v1/gaps/dismiss", {"gap": gap["id"]})[0] == 200
    time.sleep(6)
    catch_up(cluster)
    truth.append({"event": "shut", "k": "x", "n": 0, "time": now(cluster)})
    rules, trace = cluster.folder / "all.rules", cluster.folder / "true.jsonl"
    rules.write_text(RULES)
    trace.write_text("".join(json.dumps(e) + "\n" for e in sorted(truth, key=lambda e: e["time"])))
    words = rules, "--events", trace, "--json"
    said = subprocess.run([cluster.launcher, "check", *words], capture_output=True)
    assert said.stdout, said.stderr

    def step(v):
        return v["rule"], *v["binding"].values(), v["time"]

    true = {step(json.loads(line)) for line in said.stdout.splitlines()}
    told = [v for v in standing(cluster) if not step(v)[1].startswith("x")]
    false = [v for v in told if step(v) not in true]
    print(*map(step, false[:20]), *false[:2], sep="\n")
    return not false, f"{dismissed} dismissals. {len(false)} of {len(told)} violations are false"


run(steps, nodes=2)
