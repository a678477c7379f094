"""Large posts go to every shard, while nodes are killed and paused and rules change. Each event
must count once, in order. With `upgrade`, the cluster starts on $RELEASED and is upgraded.
"""

import collections
import json
import os
import random
import signal
import threading
import time

from lab import CASE, CONTROL, NEW, OLD, run, say, until

MS = 1_000_000
RULES = """
event hold(account: key, hold: key)
event tick(hold: key, n: int, pad: text) if pad != ""
event end(account: key)
event note(hold: key, n: int)
rule ticks per account, hold { var next: int = 0
  state start { on hold -> open }
  state open { on tick if n != next set next = n + 1 fail f"{n} in place of {next}"
               on tick set next = n + 1
               on end fail f"{next}" -> done
               after 1h -> done } }
rule recent per hold { window w = count(tick) in any 1h
  state start { on note fail f"{w}" } }
"""
HOLDS = 200


class Load(threading.Thread):
    def __init__(self, lab, name):
        super().__init__(daemon=True)
        self.lab, self.name, self.running, self.wrong = lab, name, True, []
        self.ahead = int(lab.get("/v1/time")["time_ns"]) - time.time_ns()
        self.sequence, self.node, self.n, self.pad = 0, 0, 0, 2 if CASE == "upgrade" else 400

    def post(self, events, more=""):
        at = time.time_ns() + self.ahead
        path = f"/v1/events?source={self.name}&incarnation=1&sequence={self.sequence}"
        path += f"&error_ms=0&promise={at + len(events)}{more}"
        body = "\n".join(json.dumps({**e, "time": at + i}) for i, e in enumerate(events))
        while (got := self.lab.call(self.node, "POST", path, body, 8))[0] in (0, 429, 503):
            self.node = (self.node + 1) % 3
            time.sleep(0.2)
        if got[0] != 200:
            self.wrong.append(f"a post got {got[:2]}")
        self.sequence += len(events)

    def run(self):
        holds = [f"{self.name}{i}" for i in range(HOLDS)]
        self.post([])
        self.post([dict(event="hold", account=h, hold=h) for h in holds])
        while self.running:
            self.post(
                [
                    dict(event="tick", hold=h, n=self.n + i, pad=os.urandom(self.pad).hex())
                    for i in range(15)
                    for h in holds
                ]
            )
            self.n += 15
            for _ in range(12):
                time.sleep(0.3)
                self.post([])
        ends = [dict(event="end", account=h) for h in holds]
        self.post(ends + [dict(event="note", hold=h, n=0) for h in holds], "&close=true")


def test(lab):
    first = OLD if CASE == "upgrade" else NEW
    lab.found([first] * 3, "--shards", "24", "--source-wait", "90s")
    lab.apply(RULES, "--fresh", build=first)
    loads, dice = [Load(lab, name) for name in "xy"], random.Random()
    for load in loads:
        load.start()
    for turn in range(0 if CONTROL else 6):
        time.sleep(4 + dice.random() * 3)
        node = turn % 3
        if CASE == "upgrade" and turn == 1:
            loads[0].pad = 100
        if CASE == "upgrade" and turn == 3:
            loads[0].pad = loads[1].pad = 400
            time.sleep(8)
            lab.cli("upgrade", "finalize")
        if turn == 4:
            lab.nodes[node].send_signal(signal.SIGSTOP)
            time.sleep(4)
            lab.nodes[node].send_signal(signal.SIGCONT)
        else:
            lab.stop(node, how=signal.SIGKILL)
            lab.start(node, NEW)
        until(lambda: lab.call(node, "GET", "/readyz")[0] == 200, 40)
        more = f'rule r{turn} per hold {{ state start {{ on tick if n < 0 fail "never" }} }}'
        (lab.folder / "a.rules").write_text(RULES + more)
        said = lab.cli("rules", "apply", lab.folder / "a.rules", "--fresh", quiet=True, seconds=15)
        say(turn, said[0], [each.n for each in loads], str(lab.status()["waits"])[:300])
    time.sleep(40 if CONTROL else 4)
    for load in loads:
        load.running = False
    until(lambda: not any(load.is_alive() for load in loads), 60)
    expected = collections.Counter(
        (rule, f"{load.name}{i}", "violation", str(load.n))
        for load in loads
        for i in range(HOLDS)
        for rule in ("ticks", "recent")
    )

    def got():
        return collections.Counter(
            (v["rule"], v["binding"].get("hold"), v["verdict"], v.get("message") or v["reason"])
            for v in lab.verdicts(0)
        )

    until(lambda: not expected - got(), 60, 2)
    wrong = [each for load in loads for each in load.wrong[:2]]
    for kind, odd in ("wrong", got() - expected), ("missing", expected - got()):
        wrong += [f"{len(odd)} {kind}: {list(odd)[:4]} {lab.status()['waits']}"] if odd else []
    for node, process in lab.nodes.items():
        wrong += [f"node {node} stopped"] if process.poll() is not None else []
        metrics = lab.call(node, "GET", "/metrics")[1].splitlines()
        wrong += [m for m in metrics if "digest_mis" in m and m[0] != "#" and float(m.split()[-1])]
        wrong += [x[:300] for x in lab.log(node).splitlines() if "ERROR" in x][:3]
    return wrong


run(test)
