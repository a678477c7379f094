#!/usr/bin/env python3
"""A cluster under faults gives the verdicts that `check` gives for what its clients did.

All example rules, with durations of seconds, get random uneven traffic from bridges over HTTP.
Usage: examples_under_faults.py FAULT,FAULT,... SEED [SECONDS [EVENTS_A_SECOND [MEMORY]]]
With 0 seconds each fault comes once, in order.
With faults of `EXACT` alone the verdicts must be equal. With any other, every violation that is
not withdrawn must be true, and every true one must be told, or its rule must report a gap.
"""

import collections
import json
import os
import pathlib
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from datetime import datetime

from rig import PORT, run, wait_for

FAULTS, SEED = sys.argv[1].split(","), int(sys.argv[2])
SECONDS, RATE, MEMORY = (*sys.argv[3:], *("60", "3000", "1g")[len(sys.argv) - 3 :])  # noqa: E203
EXACT = {"calm", "kill", "term", "pause", "cut", "link", "wipe", "grow", "drain", "lag", "swap"}
EXACT |= {"outage", "vouch", "long", "hasty"}
DICE, START, LONG = random.Random(SEED), time.monotonic(), "long" in FAULTS
PARENTS = {"account", "payer", "saga", "map", "customer", "user", "thread", "manager", "host"}
SAME = {"from": "wallet", "to": "wallet"}
TEXTS = {"command": ["a -urlcache b", "ls"], "tier": ["proxy", "broker"], "code": ["R01", "R05"]}


def say(text):
    print(f"{time.monotonic() - START:6.1f} {text}", flush=True)


def example_rules():
    files = {}
    for path in sorted(pathlib.Path("examples").glob("*.rules")):
        text = re.sub(r"(?m)^\s*(#|about ).*$", "", path.read_text())
        text = re.sub(r' from sum "[^"]*"', "", text).replace("5000 times", "300 times")
        text = re.sub(r"rule (\w+)", rf"rule {path.stem[:3]}_\1", text)
        lengths = collections.defaultdict(lambda: DICE.randint(*(20, 45) if LONG else (1, 6)))
        files[path.name] = re.sub(
            r"(?<!\* )\b\d+[smhd]\b", lambda m: f"{lengths[m[0]] * 1000 + 7}ms", text
        )
    return files


FILES = example_rules()
TYPES = {
    name: [tuple(map(str.strip, field.split(":"))) for field in fields.split(",") if field]
    for name, fields in re.findall(r"(?m)^event (\w+)\((.*?)\)", "\n".join(FILES.values()))
}


def value(dice, name, kind, at):
    if kind.startswith("optional") and dice.random() < 0.2:
        return None
    if kind.endswith("key"):
        name, speed = SAME.get(name, name), int(RATE) / 150
        speed /= 6 if name in PARENTS else 1
        number = int(at / 1e9 % 1e4 * speed - dice.expovariate(1 / speed) * (9 if LONG else 1))
        key = f"{name}{number}" + "x" * (480 if LONG else 0)
        return "hot" if dice.random() < (0.02 if LONG else 0.15) else key
    if name == "expires_ms":
        return at // 10**6 + dice.randint(200, 3000)
    if kind == "bool":
        return dice.random() < 0.4
    if kind.endswith("text"):
        return dice.choice(TEXTS.get(name, ["EUR", "USD"]))
    return dice.randint(1, 3) if name == "ttl_s" else dice.choice([0, 1, 2, 3, 20, 90, 600, 2500])


class Bridge(threading.Thread):
    def __init__(self, cluster, number, types, behind=0):
        super().__init__(daemon=True)
        self.cluster, self.source, self.types = cluster, f"s{number}", types
        self.dice, self.events = random.Random(SEED * 100 + number), []
        self.sent, self.stalled, self.end, self.odd = 0, 0, None, collections.Counter()
        self.offset = int(cluster.must("GET", "/v1/time")["time_ns"]) - time.monotonic_ns()
        self.at, self.node = self.now() + (-behind or 10**9), min(cluster.nodes)
        if not behind:
            self.post([], self.at)

    def now(self):
        return time.monotonic_ns() + self.offset

    def post(self, events, promise, more=""):
        query = f"source={self.source}&incarnation=i&error_ms=0&promise={promise}{more}"
        query += f"&types={','.join(self.types)}&sequence={self.sent}"
        body = "\n".join(map(json.dumps, events))
        while True:
            code, said = self.cluster.call(
                "POST", f"/v1/events?{query}", body, node=self.node, timeout=4
            )
            self.odd[code] += code != 200
            if code in (200, 422):
                self.sent += len(events)
                return
            if code == 409:
                self.sent = said["next_sequence"]
                return
            if code not in (0, 429, 503):
                raise RuntimeError(f"{code} {said}")
            self.node = self.dice.choice([*self.cluster.nodes] or [0])
            time.sleep(0.2)

    def run(self):
        while True:
            time.sleep(0.1)
            end, until = self.end, self.end or self.now()
            while self.at < until:
                name = self.dice.choice(self.types)
                at = (self.at // 10**6 + 1) * 10**6  # Many events share an instant.
                event = {field: value(self.dice, field, kind, at) for field, kind in TYPES[name]}
                self.events.append({"event": name, "time": at, "source": self.source, **event})
                if "drop" in FAULTS and self.dice.random() < 0.002:
                    self.events[-1]["lost"] = True
                self.at += int(self.dice.expovariate(int(RATE) / 6) * 1e9)
            while self.sent < len(self.events) and time.monotonic() > self.stalled:
                batch = self.events[self.sent : self.sent + 500]  # noqa: E203
                self.post(batch, batch[-1]["time"] - 1)
            if end and self.sent == len(self.events):
                return self.post([], self.at, "&close=true")


def ids(cluster):
    nodes = cluster.must("GET", "/v1/status")["nodes"]
    return {int(node["endpoint"].split(":")[1]) - PORT: node["id"] for node in nodes}


def join(cluster):
    cluster.start(cluster.count)
    cluster.count += 1
    cluster.addresses += f",127.0.0.1:{PORT + cluster.count - 1}"


def command(cluster, *words):
    result = cluster.command(*words, first=min(cluster.nodes))
    say(f"  {' '.join(map(str, words))}: {result.returncode} {result.stderr.strip()[-200:]}")
    return result.returncode


def obey(cluster, missing, restored=False):
    """Does what `status` says while these nodes are gone for good."""
    for _ in range(60):
        time.sleep(1.5)
        code, status = cluster.call("GET", "/v1/status")
        if code != 200:
            continue
        if status["ready"] and not status["waits"]:
            return
        advice = [wait.get("command") or "" for wait in status["waits"]]
        for verb in ("override", "give-up", "vouch", "drain"):
            if words := next((each.split()[1:] for each in advice if verb in each), None):
                if verb == "drain":  # It would wait for ever if they had the last copy of a shard.
                    words = ["node", "give-up", *missing]
                command(cluster, *words, *["--restored"] * (restored and verb == "vouch"))
                break
    say(f"  still waits, without {missing}: {str(status)[:600]}")


def fault(cluster, bridges, kind):
    node, other = DICE.sample(sorted(cluster.nodes), 2)
    say(f"{kind} {node} {other}")
    pause = DICE.uniform(1, 6)
    if kind in ("kill", "wipe", "term"):
        if kind == "wipe":
            cluster.settle()
        elif kind == "term":
            cluster.nodes[node].terminate()
            cluster.nodes[node].wait()
        cluster.kill(node)
        if kind == "wipe":
            shutil.rmtree(cluster.folder / f"n{node}")
        time.sleep(pause)
        cluster.start(node)
        if kind == "wipe":
            cluster.settle()
    elif kind == "outage":
        nodes = [*cluster.nodes]
        cluster.kill(*nodes)
        for each in nodes:
            shutil.rmtree(cluster.folder / f"n{each}" / "state" / "cold", ignore_errors=True)
            cluster.start(each)
        time.sleep(8)
    elif kind == "hasty":  # Each disk is replaced as soon as `status` lists no waits.
        cluster.settle()
        for each in DICE.sample(sorted(cluster.nodes), 3):
            cluster.kill(each)
            shutil.rmtree(cluster.folder / f"n{each}")
            cluster.start(each)
            for _ in range(2000):
                asked = DICE.choice(sorted(cluster.nodes))
                code, status = cluster.call("GET", "/v1/status", node=asked)
                if code == 200 and not status["waits"]:
                    break
                time.sleep(0.03)
            say(f"  node {asked} lists no waits after the wipe of {each}")
    elif kind == "swap":  # Two nodes return at each other's addresses.
        cluster.kill(node, other)
        for old, new in ((node, "x"), (other, node), ("x", other)):
            (cluster.folder / f"n{old}").rename(cluster.folder / f"n{new}")
        names = cluster.machines
        names[node], names[other] = names.get(other, other), names.get(node, node)
        cluster.start(node)
        cluster.start(other)
        cluster.settle()
    elif kind == "pause":
        cluster.nodes[node].send_signal(signal.SIGSTOP)
        time.sleep(pause)
        cluster.nodes[node].send_signal(signal.SIGCONT)
    elif kind in ("cut", "link"):
        cluster.cut([node], [other] if kind == "link" else set(cluster.nodes) - {node})
        time.sleep(pause * 2)
        cluster.heal()
    elif kind == "grow" and len(cluster.nodes) < 5:
        join(cluster)
    elif kind == "drain" and len(cluster.nodes) > 3:
        cluster.settle()
        if command(cluster, "node", "drain", ids(cluster)[node]) == 0:
            cluster.kill(node)
    elif kind in ("lag", "silence"):
        DICE.choice(bridges[:6]).stalled = time.monotonic() + (pause / 2 if kind == "lag" else 9)
    elif kind == "newcomer":  # It brings the events of the last few seconds, and closes.
        late = Bridge(cluster, len(bridges), DICE.sample(sorted(TYPES), 40), int(pause * 1e9))
        late.end = late.now()
        late.run()
        bridges.append(late)
    elif kind in ("dismiss", "retire"):
        bridge = DICE.choice(bridges[:6])
        bridge.stalled = time.monotonic() + 1000

        def gap():
            gaps = cluster.must("GET", "/v1/gaps")["gaps"]
            mine = (g for g in gaps if g["state"] == "open" and g["sources"] == [bridge.source])
            return next(mine, None)

        named = {"gap": wait_for(gap, 60, "a gap")["id"]}
        if kind == "dismiss":
            cluster.must("POST", "/v1/gaps/dismiss", named)
        else:
            cluster.must("POST", "/v1/sources/retire", {"names": [bridge.source]})
        time.sleep(pause / 2)
        bridge.stalled = 0
    elif kind == "suspend":
        names = DICE.sample(re.findall(r"rule (\w+)", "".join(FILES.values())), 15)
        for verb in ("suspend", "resume"):
            cluster.must("POST", f"/v1/rules/{verb}", {"rules": names})
            time.sleep(pause / 2)
    elif kind == "again":  # The rules of some files go and return, and their events stay.
        names = DICE.sample(sorted(FILES), 3)
        bare = {name: "\n".join(re.findall(r"(?m)^event .*", FILES[name])) for name in names}
        for files in (bare, FILES):
            cluster.must("PUT", "/v1/rules", {"files": {**FILES, **files}, "prune": True})
            time.sleep(pause / 2)
    elif kind in ("lose", "vouch", "restore"):
        cluster.settle()
        gone = [ids(cluster)[each] for each in (node, other)[: 1 + (kind == "lose")]]
        folder, copy = cluster.folder / f"n{other}", cluster.folder / "copy"
        if kind == "restore":
            cluster.nodes[other].send_signal(signal.SIGSTOP)
            subprocess.run(["cp", "-a", folder, copy], check=True)
            cluster.nodes[other].send_signal(signal.SIGCONT)
            time.sleep(pause)
        cluster.kill(node, other)
        if kind == "restore":
            shutil.rmtree(folder)
            copy.rename(folder)
        join(cluster) if kind == "lose" else cluster.start(other)
        join(cluster)
        obey(cluster, gone, kind == "restore")


def nanos(text):
    whole, _, part = text[:-1].partition(".")
    return int(datetime.fromisoformat(whole + "Z").timestamp()) * 10**9 + int(part.ljust(9, "0"))


def step(verdict):
    return verdict["rule"], json.dumps(verdict["binding"], sort_keys=True), verdict["time"]


def judge(cluster, bridges, end):
    folder, exact = cluster.folder, EXACT.issuperset(FAULTS)
    with open(folder / "trace.jsonl", "w") as trace:
        for event in (event for bridge in bridges for event in bridge.events):
            print(json.dumps({**event, "lost": False}), file=trace)
    for name, text in FILES.items():
        (folder / name).write_text(text)
    words = ["check", *folder.glob("*.rules"), "--events", folder / "trace.jsonl", "--json"]
    words += ["--until", str(end + 10**9)]
    offline = subprocess.run([cluster.launcher, *words], capture_output=True, text=True)
    listed = cluster.command("alerts", "--json", first=min(cluster.nodes))
    (folder / "true.jsonl").write_text(offline.stdout)
    (folder / "told.jsonl").write_text(listed.stdout)
    true, told = ([*map(json.loads, each.stdout.splitlines())] for each in (offline, listed))
    if not true or listed.returncode not in (0, 3):
        raise RuntimeError(offline.stderr + listed.stderr)
    wrong = collections.defaultdict(list)
    counts = collections.Counter(verdict["id"] for verdict in told)
    wrong["repeated"] = [v for v in told if counts[v["id"]] > 1 and listed.returncode == 0]
    true = [v for v in true if v["verdict"] == "violation" and nanos(v["time"]) < end]
    gone = {v["withdraws"] for v in told if "withdraws" in v}
    steps, owed, told_steps = collections.defaultdict(list), {}, {step(v) for v in told}
    for verdict in sorted(true, key=lambda v: -nanos(v["time"])):
        steps[step(verdict)].append(verdict)
        owed.setdefault(step(verdict)[:2], []).append(nanos(verdict["time"]))
    doubts = [v for v in told if v["verdict"] != "violation"]
    doubted = {step(v)[:2] for v in doubts} | {v["rule"] for v in doubts if not v["binding"]}
    left = collections.Counter(map(step, true))
    for verdict in sorted(told, key=lambda v: nanos(v["time"])):
        if verdict["verdict"] != "violation":
            if exact and not verdict["reason"].startswith("no match"):
                wrong["needless inconclusive"].append(verdict)
        elif verdict["id"] not in gone and nanos(verdict["time"]) < end:
            left[step(verdict)] -= 1
            # Under a gap it may stand for an earlier failure that nothing else stands for.
            times = owed.get(step(verdict)[:2])
            is_true = times and times[-1] <= nanos(verdict["time"]) and times.pop()
            texts = [(v["message"], v["evidence"]) for v in steps.get(step(verdict), [])]
            if not is_true or exact and left[step(verdict)] < 0:
                wrong["false" if not texts else "twice"].append(verdict)
            elif exact and (verdict["message"], verdict["evidence"]) not in texts:
                wrong["other text"].append(verdict)
    for verdict in true:
        key = step(verdict)
        excused = key in told_steps or key[:2] in doubted or key[0] in doubted
        if left[key] > 0 and (exact or not excused) and listed.returncode == 0:
            wrong["missing"].append(verdict)
    wrong = {kind: some for kind, some in wrong.items() if some}
    for kind, some in wrong.items():
        say(f"{kind}: {dict(collections.Counter(v['rule'] for v in some))} {str(some[0])[:700]}")
        (folder / f"wrong-{kind}.jsonl").write_text("".join(json.dumps(v) + "\n" for v in some))
    for node, process in cluster.nodes.items():
        log = (folder / f"n{node}.log").read_text()
        if errors := re.findall(r".* ERROR .*", log) or process.poll() is not None:
            wrong[f"node {node}: {process.poll()} {str(errors)[:300]}"] = [0]
    seen = f"{sum(len(b.events) for b in bridges)} events, {len(true)} true violations, "
    seen += f"{len(doubts)} inconclusive, {len(gone)} withdrawn, alerts gave {listed.returncode}, "
    seen += f"posts {dict(sum((b.odd for b in bridges), collections.Counter()))}"
    return not wrong, f"{ {kind: len(some) for kind, some in wrong.items()} }; {seen}"


def steps(cluster):
    if os.environ.get("KEEP"):
        say(cluster.folder)
    cluster.must("PUT", "/v1/rules", {"files": FILES})
    time.sleep(2)
    names, shares = sorted(TYPES), [[] for _ in range(6)]
    for name in names:
        for share in DICE.sample(shares, DICE.choice((1, 1, 2))):
            share.append(name)
    bridges = []
    for number, share in enumerate(shares):
        bridges.append(Bridge(cluster, number, share))
        bridges[-1].start()
    until = time.monotonic() + int(SECONDS)
    kinds = [kind for kind in FAULTS if kind not in ("calm", "drop", "long")]
    time.sleep(8)
    script = kinds[:] if SECONDS == "0" else []
    while script or time.monotonic() < until:
        if kinds:
            fault(cluster, bridges, script.pop(0) if script else DICE.choice(kinds))
        time.sleep(DICE.uniform(1, 6))
    time.sleep(8)
    end = bridges[0].now()
    for bridge in bridges:
        bridge.end = end
    wait_for(lambda: not any(b.is_alive() for b in bridges), 90, "the bridges to close")
    time.sleep(3)
    try:
        cluster.settle(40)
    except TimeoutError:
        if EXACT.issuperset(FAULTS):
            raise
        say(f"still waits: {str(cluster.must('GET', '/v1/status')['waits'])[:500]}")
    status = cluster.must("GET", "/v1/status")
    (cluster.folder / "status.json").write_text(json.dumps(status))
    time.sleep(3)
    return judge(cluster, bridges, end)


def prepare(cluster):
    cluster.sizes = ["--memory", MEMORY, "--cores", os.environ.get("CORES", "1")]


WAIT = "5s" if {"silence", "dismiss", "retire"} & {*FAULTS} else "15s"
run(steps, prepare, nodes=4 if "lose" in FAULTS else 3, options=["--source-wait", WAIT])
