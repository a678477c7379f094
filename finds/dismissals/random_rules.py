#!/usr/bin/env python3
"""Random rules give no false violation, whatever races, drops, silences and edits they meet.

Usage: random_rules.py SEED SECONDS FAMILY... A family is a list of troubles, as `race,drop`, and
has event types, rules and bridges of its own. Each key lives for a few seconds. A violation that
stands is false if `check` finds no failure of its binding in the true trace, until just after it.
"""

import collections
import json
import os
import random
import re
import signal
import subprocess
import sys
import threading
import time
from datetime import datetime

from rig import run

SEED, SECONDS, MODES = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3:]
D, MS, S = random.Random(SEED), 10**6, 10**9
RULES, RATE = int(os.environ.get("RULES", 30)), float(os.environ.get("RATE", 5))
EVENTS = """
event F_n(p: key, k: new key, v: int)
event F_a(p: key, k: key, v: int)
event F_b(p: key, k: key, v: int, o: optional int)
event F_c(p: key, k: key, v: int)
event F_q(p: key, v: int)
event F_r(p: key, v: int)
event F_z(k: key, v: int)
event F_t(p: key, k: key, j: key, v: int)
event F_x from "F_s"(p: key, k: key, v: int) if v <= 2
event F_y from "F_s"(p: key, k: key, v: int) if v >= 2 and v < 4
event F_l(k: key) with p, v from last F_a by k within 1500ms
event F_m(p: key, k: key) with v from last F_q by p within 2s
"""
KINDS = "aaabbcqqrztsslm"


def rule(name):
    per = D.choice(["k", "k", "p", "p, k", "p, k"])
    pool = {"k": "nabczxyt", "p": "abcqrxy", "p, k": "nabcqrzxyt"}[per]
    used = ["F_" + e for e in D.sample(pool, D.randint(2, 3))]
    used += ["F_t(k = j)"] * ("F_t" in used) + ["F_" + D.choice("lm")] * (D.random() < 0.25)

    def span():
        return f"{D.choice([300, 500, 800, 1300])}ms"

    if D.random() < 0.25:
        a, b, c = (*D.sample(used, 2), D.choice(used))
        test = D.choice(["", "", " if v > 1"])
        forms = [
            f"{a}{test} followed by {b} within {span()}",
            f"{a} followed by {b} or {c} within {span()}, never both for {span()}",
            f"{a} matched by {b} on v within {span()}",
            f"never both {a} and {b} within {span()}",
            f"{b}{test} only after {a} within {span()} until {c}",
            f"no {b}{test} after {a} until {c} for {span()}",
            f"{a} or {b}{test} at most 2 times in any {span()}",
            f"{a} or {b} at most 1 distinct k in any {span()}",
            f"{a} every {span()} from {b} until {c}",
        ]
        return f"rule {name} per {per} {{ expect {D.choice(forms)} }}"
    head, guards, sets, late = "", ["v > 2", "v < 2", "v == 2"], [], []
    if (kind := D.random()) < 0.4:
        head += "var x: int = 0 "
        late = ["x > 3", "x == 0", "x < 3"]
        guards += [*late, "x + v > 5", "x == v", "v > x"]
        sets = ["x = v", "x = x + v", "x = x + 1", "x = x - v", "x = 0"]
    elif kind < 0.5:
        head += "var x: int = 0 "
        guards += [f"time - x < {span()}", f"x != 0 and time - x > {span()}"] * 2
        sets = ["x = time"]
    if D.random() < 0.4:
        what, event = D.choice(["count", "count", "sum", "min", "max"]), D.choice(used)
        inner = event + ".v" * (what != "count") + D.choice(["", "", " if v > 1"])
        head += f"window w = {what}({inner}) in any {span()} "
        has = "has(w) and " * (what[0] == "m")
        guards += [has + g for g in ("w > 1", "w == 1", "w < 2", "w > v", "w >= 3", "w > 0")]
        guards += ["not has(w)"] * bool(has)
        sets += ["x = w"] * (not has and kind < 0.4)
    states, text = [f"s{n}" for n in range(D.randint(1 if "window" in head else 2, 3))], ""
    for n, state in enumerate(states):
        text += f"state {state} {{ "
        for line in range(D.randint(1, 3)):
            is_way = line == 0 and n + 1 < len(states)
            fails = not is_way and D.random() < 0.5 or len(states) == 1
            text += f"on {D.choice(used)} "
            text += f"if {D.choice(guards)} " * (D.random() < 0.55 or fails and n == 0)
            does = f"set {D.choice(sets)} " if sets and D.random() < 0.5 else ""
            does += f'fail "{state}.{line}" ' * fails
            if is_way or not does or D.random() < 0.4 and len(states) > 1:
                does += f"-> {states[n + 1] if is_way else D.choice([*states[1:], 'done'])} "
            text += does
        if n:
            timer = f"after {span()}" + " since s1" * (n == 2 and D.random() < 0.3)
            timer = "after x * 200ms" if late and D.random() < 0.2 else timer
            if late and D.random() < 0.4:
                text += f'{timer} if {D.choice(late)} fail "{state}.if" -> done '
            text += timer + f' fail "{state}.t"' * (D.random() < 0.4)
            text += f" -> {D.choice([*states[n + 1 :], 'done'])} "
        text += "} "
    return f"rule {name} per {per} {{ {head}{text}}}" if "fail" in text else rule(name)


def valid_rules(cluster, count):
    rules, path = [rule(f"F_r{n}") for n in range(count * 3 // 2)], cluster.folder / "try.rules"
    while True:
        path.write_text("\n".join(rules) + EVENTS)
        words = [cluster.launcher, "rules", "explain", path]
        said = subprocess.run(words, capture_output=True, text=True)
        bad = {int(n) for n in re.findall(r"rules:(\d+):\d+: (?!warning)", said.stderr)}
        if not bad:
            said.check_returncode()
            return [re.sub(r"^rule \w+", "rule NAME", each) for each in rules]
        rules = [each for n, each in enumerate(rules, 1) if n not in bad]


class Family:
    def __init__(self, cluster, number, modes, rules):
        self.cluster, self.name, self.modes = cluster, f"f{number}", modes.split(",")
        self.error = 150 * MS if "mixed" in self.modes else 30 * MS * ("race" in self.modes)
        bounds = [self.error] + [0, 5 * MS, 40 * MS] * ("mixed" in self.modes)
        self.errors = collections.defaultdict(lambda: D.choice(bounds), s0=self.error)
        first = [rules.pop().replace("NAME", f"F_r{n}") for n in range(RULES)]
        self.texts = [self.own("\n".join(first) + EVENTS)]
        if "edit" in self.modes:
            second = "\n".join(first).replace("800ms", "600ms").replace("300ms", "400ms")
            second = re.sub(r"v > \d", lambda m: D.choice([m[0], "v >= 4"]), second)
            self.texts.append(self.own(second + EVENTS))
        self.events, self.jobs = [], []

    def own(self, text):
        return text.replace("F_", self.name + "_")

    def plan(self, start):
        for n in range(int(SECONDS * RATE)):
            at, seen = start + int(D.uniform(0, SECONDS - 4) * S), set()
            kinds = D.choice([KINDS, D.sample(KINDS, 5)])
            for _ in range(D.randint(4, 14)):
                at += int(D.choice([D.uniform(1, 50), D.uniform(70, 500), D.uniform(70, 200)]) * MS)
                k, j = (f"k{n}{side}" for side in D.choice(["ab", "ab", "ab", "ba"]))
                kind = "n" if k not in seen and D.random() < 0.6 else D.choice(kinds)
                seen |= {k, j} if kind == "t" else {k}
                event = {"event": f"{self.name}_{kind}", "time": at, "p": f"p{n}", "k": k, "j": j}
                self.events.append({**event, "v": D.choice([-1, 1, 1, 2, 2, 3, 4])})
        self.events.sort(key=lambda e: e["time"])
        types = [f"{self.name}_{kind}" for kind in sorted({*KINDS, "n"})]
        sources, end, away = collections.defaultdict(list), start + (SECONDS + 3) * S, []
        if {"retire", "return", "dismiss"} & {*self.modes}:
            away = [(start + n * S, D.sample(types, 3)) for n in range(3, SECONDS - 12, 13)]
        slow, last = D.sample(types, 3), {}
        for n, event in enumerate(self.events):
            name = f"s{D.randrange(3)}"
            for number, (since, some) in enumerate(away):
                if 0 < event["time"] - since < 7 * S and event["event"] in some:
                    name = f"away{number}" if D.random() < 0.3 else name
            if "late" in self.modes and D.random() < 0.04:
                name = f"late{n}"
            if "lag" in self.modes and event["event"] in slow and D.random() < 0.5:
                name = "lag"
            if "batch" in self.modes and name == "s2" or "bad" in self.modes and D.random() < 0.04:
                name = f"post{n}"
            event["source"] = f"{self.name}{name}"
            event["raw"] = event["time"] + int(D.uniform(-0.95, 0.95) * self.errors[name])
            event["stamp"] = max([event["raw"], *(e["stamp"] for e in sources[name][-1:])])
            if "tags" in self.modes and event["p"] in last and D.random() < 0.5:
                cause = last[event["p"]]
                event["tag"] = f"{cause['stamp']}@{cause['source']}"
                event["stamp"] = max(event["stamp"], cause["stamp"] + 1)
            last[event["p"]] = event
            event["dropped"] = "drop" in self.modes and D.random() < 0.06
            sources[name].append(event)
        for name, events in sources.items():
            if name[0] == "s":
                self.jobs.append((0, self.bridge, name, events, types, end))
            elif name == "lag":
                self.jobs.append((0, self.bridge, name, events, slow, end))
            elif name[0] == "p":
                self.jobs.append((events[0]["time"] + D.randrange(S), self.batch, name, events[0]))
            elif name[0] == "l":
                due = events[0]["time"] + int(D.uniform(0.5, 6) * S)
                self.jobs.append((due, self.bridge, name, events, [events[0]["event"]], due))
        for number, (since, some) in enumerate(away):
            name = f"away{number}"
            job = self.bridge, name, sources[name], some, since + 8 * S, since - 2 * self.error
            self.jobs.append((0, *job))
        if {"batch", "bad"} & {*self.modes}:
            named = ",".join(types).replace("_s", self.own("_x,F_y"))
            self.cluster.post(query=f"max_delay_ms=2000&types={named}")
        if "suspend" in self.modes:
            self.jobs += [(start + n * S, self.suspend) for n in range(6, SECONDS - 8, 11)]
        if "edit" in self.modes:
            self.jobs.append((start + 5 * S, self.edit))

    def batch(self, name, event):
        query = f"/v1/events?max_delay_ms=2000&error_ms={self.errors[name] // MS}"
        flaw = {D.choice("vvvvvvvvk"): []} if "bad" in self.modes else {}
        request = "POST", query, line_of({**event, **flaw}), 0, {"Idempotency-Key": event["source"]}
        while (code := self.cluster.call(*request)[0]) in (0, 429, 503):
            time.sleep(1)
        event["answer"] = code

    def suspend(self):
        names = {"rules": re.findall(r"rule (\w+)", self.texts[0])}
        self.cluster.must("POST", "/v1/rules/suspend", names)
        self.cluster.must("POST", "/v1/rules/resume", names)

    def edit(self):
        """Changes to and fro. Rules whose edit is refused, or is an adjustment, stay."""
        old, new = (text.splitlines() for text in self.texts)
        end, is_dry = time.monotonic() + SECONDS - 12, True
        while time.monotonic() < end:
            body = {"files": {f"{self.name}.rules": "\n".join(new)}, "dry_run": is_dry}
            code, said = self.cluster.call("PUT", "/v1/rules", body)
            if code == 200 and not is_dry:
                print(self.name, "edited", flush=True)
                old, new = new, old
                time.sleep(D.uniform(0.5, 5))
                continue
            if code == 200:
                said, is_dry = [r for r in said["rules"] if "adjusted" in str(r)], False
            for n in re.findall(rf"{self.name}_r(\d+)", str(said)):
                new[int(n)] = old[int(n)]

    def bridge(self, name, events, types, end, stall=None):
        sent, name, node = 0, self.name + name, 0
        types = [each.replace("_s", self.own("_x,F_y")) for each in types]
        while True:
            until = min(self.cluster.now(), stall or 2**63)
            batch = [e for e in events[sent:] if e["stamp"] <= until or until >= end]
            query = f"source={name}&incarnation=i&error_ms={self.error // MS}&promise={until}"
            query += f"&types={','.join(types)}&sequence={sent}" + "&close=true" * (until >= end)
            request = "POST", f"/v1/events?{query}", "\n".join(map(line_of, batch))
            while (said := self.cluster.call(*request, node=node, timeout=2))[0] in (0, 429, 503):
                node = (node + 1) % self.cluster.count
                time.sleep(0.2)
            assert said[0] in (200, 422), said
            for event in batch:
                event["answer"] = said[0]
            sent += len(batch)
            if until >= end:
                return
            if until == stall:
                stall, gap = None, []
                while not gap or self.cluster.now() < end:
                    time.sleep(1)
                    gaps = self.cluster.must("GET", "/v1/gaps")["gaps"]
                    gap = [g for g in gaps if g["state"] == "open" and g["sources"] == [name]]
                how = random.choice(sorted({"retire", "return", "dismiss"} & {*self.modes}))
                if how == "retire":
                    return self.cluster.must("POST", "/v1/sources/retire", {"names": [name]})
                if how == "dismiss":
                    self.cluster.must("POST", "/v1/gaps/dismiss", {"gap": gap[0]["id"]})
                    time.sleep(1.5)
            time.sleep(D.uniform(1, 3.5) if name.endswith("lag") else 0.25)


def line_of(event):
    tag = {"after": event["tag"]} if "tag" in event else {}
    return json.dumps({**event, "time": event["raw"], "lost": event["dropped"], **tag})


def nanos(text):
    whole, _, part = text[:-1].partition(".")
    return int(datetime.fromisoformat(whole + "Z").timestamp()) * S + int(part.ljust(9, "0"))


def slice_of(verdict):
    return verdict["rule"], *sorted(verdict["binding"].items())


def judge(cluster, family, told, start):
    trace, rules, truths = cluster.folder / "trace.jsonl", cluster.folder / "true.rules", []
    trace.write_text("".join(json.dumps(e) + "\n" for e in family.events))
    for text in family.texts:
        rules.write_text(text)
        words = ["check", rules, "--events", trace, "--json", "--until", str(start + 999 * S)]
        said = subprocess.run([cluster.launcher, *words], capture_output=True, text=True)
        assert said.stdout, said.stderr
        truths.append(collections.defaultdict(list))
        for verdict in map(json.loads, said.stdout.splitlines()):
            if verdict["verdict"] == "violation":
                truths[-1][slice_of(verdict)].append(nanos(verdict["time"]))
    told = [v for v in told if v["rule"].startswith(family.name + "_")]
    gone, wrong = {v.get("withdraws") for v in told}, collections.defaultdict(list)
    standing = [v for v in told if v["verdict"] == "violation" and v["id"] not in gone]
    counts = collections.Counter()
    for verdict in sorted(standing, key=lambda v: nanos(v["time"])):
        key, latest = slice_of(verdict), nanos(verdict["time"]) + 8 * family.error
        counts[key] = 1 if "edit" in family.modes else counts[key] + 1
        times = [at for truth in truths for at in truth.get(key, [])]
        if (count := sum(at <= latest for at in times)) < counts[key]:
            wrong["extra" if count else "early" if times else "false", key[0]].append(key)
    if not {"race", "mixed", "bad", "retire", "suspend", "dismiss"} & {*family.modes}:
        named = {(v["rule"], re.sub(r"\D", "", k)) for v in told for k in v["binding"].values()}
        for key in truths[0]:
            if key in truths[-1] and (key[0], re.sub(r"\D", "", key[1][1])) not in named:
                wrong["missing", key[0]].append(key)
    for (kind, name), keys in sorted(wrong.items()):
        texts = dict.fromkeys(re.search(rf"rule {name} .*", text)[0] for text in family.texts)
        key, used = keys[0], set(re.findall(r"f\d+_(\w)\b", "".join(texts)))
        used |= {{"x": "s", "y": "s", "l": "a", "m": "q"}.get(each) for each in used}
        print(f"\n{kind.upper()} {len(keys)} {family.modes} {key}", *texts, sep="\n")
        print("  true:", [[(at - start) // MS for at in t.get(key, [])] for t in truths])
        for e in family.events:
            if e["p"][1:] == re.sub(r"\D", "", key[1][1]) and e["event"][-1] in used:
                times = ((e[each] - start) // MS for each in ("time", "stamp"))
                rest = (e.get(each) for each in ("event", "k", "v", "source", "answer"))
                print("  ", *times, *rest, "DROPPED" * e["dropped"])
        for v in (v for v in told if slice_of(v) == key):
            at, why = (nanos(v["time"]) - start) // MS, v.get("reason", "")[:90]
            print("  >", at, v["verdict"], v["message"][:30], "GONE" * (v["id"] in gone), why)
    print(f"== {family.modes}: {len(told)} verdicts, {len(standing)} stand, wrong {[*wrong]}")
    return sum(map(len, wrong.values()))


def harm(cluster):
    for _ in range(SECONDS // 15):
        time.sleep(D.uniform(6, 12))
        node = D.choice([1, 2])
        cluster.nodes[node].send_signal(signal.SIGSTOP)
        time.sleep(D.uniform(0, 2))
        cluster.kill(node)
        cluster.start(node)


def steps(cluster):
    rules = valid_rules(cluster, RULES * len(MODES))
    families = [Family(cluster, n, modes, rules) for n, modes in enumerate(MODES)]
    cluster.must("PUT", "/v1/rules", {"files": {f"{f.name}.rules": f.texts[0] for f in families}})
    offset = int(cluster.must("GET", "/v1/time")["time_ns"]) - time.monotonic_ns()
    cluster.now = lambda: time.monotonic_ns() + offset
    start, threads, errors = cluster.now() + 6 * S, [], []
    threading.excepthook = errors.append
    for family in families:
        family.plan(start)
    jobs = [job for f in families for job in f.jobs] + [(0, harm, cluster)] * ("HARM" in os.environ)
    for due, job, *words in sorted(jobs, key=lambda job: job[0]):
        time.sleep(max(0, due - cluster.now()) / S)
        threads.append(threading.Thread(target=job, args=words, daemon=True))
        threads[-1].start()
    for thread in threads:
        thread.join()
    assert not errors, errors
    cluster.settle()
    told = []
    while len(told) != len(told := cluster.verdicts()):
        time.sleep(5)
    (cluster.folder / "told.json").write_text(json.dumps(told))
    wrong = len(told) - len({v["id"] for v in told})
    for node in cluster.nodes:
        for line in re.findall(r".* ERROR .*", (cluster.folder / f"n{node}.log").read_text())[:3]:
            print("==", line[:300])
            wrong += 1
    cluster.kill(*cluster.nodes)
    wrong += sum(judge(cluster, family, told, start) for family in families)
    return not wrong, f"{wrong} wrong in {cluster.folder}, from {start}"


SMALL = "HARM" not in os.environ
run(steps, nodes=3 - SMALL, options=["--source-wait", "5s", *["--shards", "1"] * SMALL])
