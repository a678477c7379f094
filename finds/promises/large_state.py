#!/usr/bin/env python3
"""Instances, windows and look-ups beyond memory, and a large parent, under faults.

Usage: large_state.py SEED [gap] [control]. A bridge gives exact times, so each verdict is known.
With `gap`, a second source is silent for much of the run, and returns with no events.
"""

import collections
import json
import random
import re
import shutil
import signal
import threading
import time

from rig import ARGS, CONTROL, PORT, cluster, need, ns_of, run, say, until

dice, faults = random.Random(int(ARGS[0])), random.Random(int(ARGS[0]))
HOLDS = 600_000
WAIT = 150 * 10**9
RULES = """
event hold(account: key, hold: key, amount: int, note: text)
event capture(hold: key, amount: int)
event refund(hold: key, back: int) with amount as held from last hold by hold within 1h
event close(account: key)
event fee(account: key, cost: int)
rule settled per hold { expect hold followed by capture within 150s }
rule child per account, hold {
  var held: int = 0  var memo: text = ""
  state start { on hold set held = amount, memo = note -> open }
  state open { on capture if amount > held fail f"{held} {memo}" -> done
               on capture -> done  on fee set held = held - cost  on close -> closing }
  state closing { on capture if amount > held fail f"closing {held}" -> done  on capture -> done
                  after 20s if held < 20 fail "open" -> done  after 20s -> done }
}
rule recent per hold { window w = sum(hold.amount) in any 1h
  state start { on refund if back > w fail f"{w}" } }
rule found per hold { state start { on refund if back > held fail f"{held}" } }
"""


class Bridge:
    def __init__(self, c):
        self.c, self.number, self.last = c, 0, 0

    def post(self, events, more=""):
        """Sends events at one instant, and returns that."""
        answer = until(lambda: (r := self.c.call("GET", "/v1/time", node=self.node(), timeout=2))[0]
                       == 200 and r[1], 100)
        self.last = max(self.last + 1, int(answer["time_ns"]))
        body = [{**e, "time": self.last} for e in events]
        query = (f"source=b&incarnation=1&sequence={self.number}&error_ms=0"
                 f"&promise={self.last}{more}")
        answer = until(lambda: (r := self.c.post(*body, query=query, node=self.node(), timeout=5))
                       [0] not in (0, 429, 503) and r, 150)
        need(answer and answer[0] == 200, f"a post got {answer}")
        self.number += len(events)
        return self.last

    def node(self):
        return random.choice(self.c.live() or [0])


def trouble(c, ended):
    while not ended.wait(14):
        fault = faults.choice(["kill", "cold", "pause", "outage", "join", "long"])
        node = faults.choice(c.live())
        say(fault, node, "cold MB", [
            sum(f.stat().st_size for f in (c.folder / f"node-{n}/state/cold").rglob("*")
                if f.exists()) >> 20 for n in c.live()])
        if fault == "join" and 3 not in c.nodes:
            c.join(3)
        elif fault == "pause":
            c.nodes[node].send_signal(signal.SIGSTOP)
            time.sleep(5)
            c.nodes[node].send_signal(signal.SIGCONT)
        else:
            chosen = c.live() if fault == "outage" else [node]
            for node in chosen:
                c.kill(node)
            if fault == "cold":
                shutil.rmtree(c.folder / f"node-{node}/state/cold", ignore_errors=True)
            time.sleep(22 * (fault == "long"))
            for node in chosen:
                c.start_node(node, "--join", f"127.0.0.1:{PORT},127.0.0.1:{PORT + 1}")


def load(c, bridge, want):
    holds, closed, fees = {}, {}, collections.Counter()
    for first in range(0, HOLDS, 2000):
        batch = [{"event": "hold", "hold": f"hold-number-{i}", "amount": dice.randrange(1000),
                  "account": "big" if dice.random() < .6 else f"a{dice.randrange(3000)}",
                  "note": "n" * dice.randrange(60)} for i in range(first, first + 2000)]
        t = bridge.post(batch)
        holds.update((e["hold"], (e["account"], e["amount"], e["note"], t)) for e in batch)
    say("loaded")
    order = dice.sample(list(holds), HOLDS - 5000)
    captured = {}
    for first in range(0, len(order), 2500):
        big = {20: "fee", 100: "close"}.get(first // 2500)
        parent = {"event": big or dice.choice(["fee", "close"]), "cost": 1,
                  "account": "big" if big else f"a{dice.randrange(3000)}"}
        names = order[first:first + 2500]
        batch = [{"event": "capture", "hold": h,
                  "amount": holds[h][1] + (dice.randint(-1, 1) if dice.random() < .03 else -9)}
                 for h in names]
        refunds = [{"event": "refund", "hold": h, "back": holds[h][1] + dice.randint(0, 1)}
                   for h in names[:40]]
        t = bridge.post([parent] + batch + refunds)
        if parent["event"] == "close":
            closed.setdefault(parent["account"], t + 20 * 10**9)
        elif parent["account"] not in closed:
            fees[parent["account"]] += 1
        for e in batch:
            account, amount, note, _ = holds[e["hold"]]
            captured[e["hold"]], held = t, amount - fees[account]
            if e["amount"] > held and t <= closed.get(account, t):
                want.add(("child", e["hold"], t,
                          f"closing {held}" if account in closed else f"{held} {note}"))
        want.update((rule, e["hold"], t, str(holds[e["hold"]][1])) for e in refunds
                    for rule in ("recent", "found") if e["back"] > holds[e["hold"]][1])
    for h, (account, amount, _, t) in holds.items():
        if captured.get(h, 2**63) > t + WAIT:
            want.add(("settled", h, t + WAIT, ""))
        if amount - fees[account] < 20 and captured.get(h, 2**63) > closed.get(account, 2**63):
            want.add(("child", h, closed[account], "open"))


def main():
    with cluster("--source-wait", "20s", before=lambda c: setattr(c, "memory", "768m")) as c:
        c.apply(RULES)
        bridge, want, ended = Bridge(c), set(), threading.Event()
        bridge.post([])
        quiet = "source=quiet&incarnation=1&sequence=0&error_ms=0&types=capture"
        if "gap" in ARGS:
            c.send(query=f"{quiet}&promise={c.now_ns()}")
        thread = threading.Thread(target=trouble, args=(c, ended), daemon=True)
        if CONTROL:
            ended.set()
        thread.start()
        try:
            load(c, bridge, want)
            bridge.post([], "&close=true")
            if "gap" in ARGS:
                need(until(lambda: c.post(query=f"{quiet}&close=true")[0] == 200, 100), "no close")
        finally:
            ended.set()
            thread.join()
            say(c.cli("status").stdout)
            for node in c.nodes:
                say(node, c.nodes[node].poll(),
                    re.findall(r".*(?:ERROR|Exception|OutOfMemory|differ).*", c.log(node))[:4])
        time.sleep(max(0, max(t for _, _, t, _ in want) / 1e9 - time.time()) + 5)
        until(lambda: len(c.violations()) >= len(want), 120, 10)
        verdicts = c.verdicts()
        got = [(v["rule"], v["binding"]["hold"], ns_of(v["time"]),
                v["message"] * (v["rule"] != "settled"))
               for v in verdicts if v["verdict"] == "violation"]
        false, missing = set(got) - want, want - set(got)
        for label, some in ("false", false), ("missing", missing):
            say(label, collections.Counter(v[0] for v in some), sorted(some)[:3])
        others = [v for v in verdicts if v["verdict"] != "violation"]
        say(collections.Counter((v["rule"], v["reason"][:60]) for v in others).most_common(6))
        for rule, hold, _, _ in sorted(missing)[:2]:
            say(json.dumps([v for v in others if v["binding"].get("hold") == hold]))
        twins = sum(float(n) for node in c.live() for n in re.findall(
            r"^slicewatch_digest_mismatches.* (\S+)", c.ok("GET", "/metrics", node=node), re.M))
        wrong = (len(false), len(missing), len(got) - len(set(got)), twins,
                 len(others) * ("gap" not in ARGS), len(c.nodes) - len(c.live()))
        if any(wrong):
            say(c.cli("status").stdout, c.cli("gaps", "list").stdout)
        return not any(wrong), (f"{len(want)} true failures; false, missing, twice, twins differ, "
                                f"needless doubt, nodes stopped: {wrong}")


run(main)
