#!/usr/bin/env python3
"""Each step of random rules gets its true verdict, through adjustments, edits and gaps.

Usage: steps_of_random_rules.py SEED SECONDS FAMILY... It is dismissals/random_rules.py with an
interpreter of its own, and compares each verdict's time and message. More troubles are `adjust`,
`declare` and `huge`. HARM=1 kills nodes.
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

from oracle import Machine, failures
from rig import run

SEED, SECONDS, MODES = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3:]
D, MS, S = random.Random(SEED), 10**6, 10**9
RULES, RATE = int(os.environ.get("RULES", 30)), float(os.environ.get("RATE", 5))
EVENTS = """
event F_n from "F_s"(p: key, k: new key, v: int) if v == 5
event F_o(p: new key, v: int)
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
event F_w(j: key) with k from last F_t by j within 1s with v from last F_a by k within 1500ms
"""
HUGE = [2**62, 2**63 - 2, -(2**63)]
KINDS = "aaabbcqqrzttsslmw"
# An event that no rule uses would meet N4103.
EVERY = "".join(
    f"rule all_F_{e} per all {{ state s {{ on F_{e} if false fail \"\" }} }}\n"
    for e in "onabcqrztxylmw"
)


def rule(name):
    per = D.choice(["k", "k", "p", "p, k", "p, k", "p, k, j"])
    pool = {"k": "nabczxyt", "p": "onabcqrxy", "p, k": "oonnabcqrzxyt"}.get(per, "onabqrzx")
    used = ["F_" + e for e in dict.fromkeys(D.sample(pool, D.randint(3, 4)))]
    used += ["F_t(k = j)"] * ("F_t" in used) + ["F_" + D.choice("lmw")] * (D.random() < 0.3)
    used += ["F_t"] * ("j" in per)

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
    head, sets, late = "", [], []
    guards = ["v > 2", "v < 2", "v == 2"] + ["not has(o)"] * ("F_b" in used)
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
            shown = D.choice(["", " {x}" * bool(late), " {w}" * ("sum" in head)])
            does += f'fail f"{state}.{line}{shown}" ' * fails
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
    rules, path = [rule(f"F_r{n}") for n in range(count * 3)], cluster.folder / "try.rules"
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
        self.texts = [self.own("\n".join(first) + EVENTS + EVERY)]
        self.since = [0]
        self.events, self.jobs = [], []

    def own(self, text):
        return text.replace("F_", self.name + "_")

    def plan(self, start):
        for n in range(int(SECONDS * RATE)):
            at, seen = start + int(D.uniform(0, SECONDS - 4) * S), set()
            kinds = D.choice([KINDS, D.sample(KINDS, 5)])
            for place in range(D.randint(4, 14)):
                at += int(D.choice([D.uniform(1, 50), D.uniform(70, 500), D.uniform(70, 200)]) * MS)
                k, j = (f"k{n}{side}" for side in D.choice(["ab", "ab", "ab", "ba"]))
                kind = "n" if k not in seen and D.random() < 0.6 else D.choice(kinds)
                kind = "o" if place == 0 and D.random() < 0.7 else kind
                seen |= {k, j} if kind == "t" else {k} if kind != "o" else set()
                event = {"event": f"{self.name}_{kind}", "time": at, "p": f"p{n}", "k": k, "j": j}
                event["o"] = D.choice([None, 1])
                event["v"] = D.choice([-1, 1, 1, 2, 2, 3, 4] + HUGE * ("huge" in self.modes))
                mint = {"event": f"{self.name}_s", "v": 5} if kind == "n" else {}
                self.events.append(event | mint)
        self.events.sort(key=lambda e: e["time"])
        types = [f"{self.name}_{kind}" for kind in sorted({*KINDS, "o"})]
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
            named = ",".join(types).replace("_s", self.own("_x,F_y,F_n"))
            self.cluster.post(query=f"max_delay_ms=2000&types={named}")
        if "suspend" in self.modes:
            self.jobs += [(start + n * S, self.suspend) for n in range(6, SECONDS - 8, 11)]
        if {"edit", "adjust", "declare"} & {*self.modes}:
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

    def edited(self, row):
        def some(pattern, chance, new):
            return re.sub(pattern, lambda m: new(m) if D.random() < chance else m[0], row)

        def shuffled(m):
            fields = [each for each in m[1].split(", ") if each[0] != "u"]
            fields += D.sample(["u: int", "u2: key", "u3: optional text"], D.randrange(3))
            return f"({', '.join(D.sample(fields, len(fields)))})"

        if row.startswith("event"):
            return some(r"\((.*?)\)", "declare" in self.modes, shuffled)
        if "adjust" in self.modes:
            row = some(r"(?<= )\d(?= (set [^>]{5,9} )?fail)", 0.5, lambda _: D.choice("12345"))
            timer = r"(?<= )(\d+)ms(?= fail|, never| })"
            row = some(timer, 0.4, lambda m: f"{int(m[1]) + D.choice([30, 200, 500])}ms")
            row = some(r'f"s', 0.3, lambda _: 'f"ss')
        if "edit" in self.modes:
            row = some(r"(?<= )\d(?= )", 0.15, lambda _: D.choice("234"))
            row = some(r"\d+ms", 0.3, lambda _: D.choice(["300ms", "700ms", "1400ms"]))
            row = some(r"(?<= )[<>](?= \d )", 0.1, lambda _: D.choice("<>"))
            row = some(r"-> \w+(?= on)", 0.1 * ("s1" in row), lambda _: "-> s1")
        return row

    def edit(self):
        """Rules whose edit is refused, or is of the other kind, stay."""
        end, other = time.monotonic() + SECONDS - 12, "adj" if "edit" in self.modes else "'changed"
        while time.monotonic() < end:
            old = self.texts[-1].splitlines()
            new, is_dry = [self.edited(row) for row in old], True
            while True:
                body = {"files": {f"{self.name}.rules": "\n".join(new)}, "dry_run": is_dry}
                code, said = self.cluster.call("PUT", "/v1/rules", body, node=0)
                if code == 200 and not is_dry:
                    break
                if code == 200:
                    said, is_dry = [r for r in said["rules"] if other in str(r)], False
                rows = [int(n) for n in re.findall(rf"{self.name}_r(\d+)", str(said))]
                rows += [int(n) - 1 for n in re.findall(r"rules:(\d+):", str(said))]
                if code == 400 and all(new[n] == old[n] for n in rows):
                    return print("==", said)
                for n in rows:
                    new[n] = old[n]
            self.texts.append("\n".join(new))
            self.since.append(nanos(said["effective"]))
            time.sleep(D.uniform(0.2, 2) + 5 * ("rarely" in self.modes))

    def bridge(self, name, events, types, end, stall=None):
        sent, name, node = 0, self.name + name, 0
        types = [each.replace("_s", self.own("_x,F_y,F_n")) for each in types]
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


def machines(cluster, text):
    (path := cluster.folder / "true.rules").write_text(text)
    said = subprocess.check_output([cluster.launcher, "rules", "explain", path], text=True,
                                   stderr=subprocess.DEVNULL)
    found = re.finditer(r"^rule (f\w+) .*?^}", said, re.M | re.S)
    return {m[1]: Machine(m[0], re.search(rf"rule {m[1]} .*", text)[0]) for m in found}


def faults(family, editions, events, told):
    """Yields what is wrong with one rule's verdicts for one story."""
    modes, slack = {*family.modes}, 8 * family.error
    if "edit" in modes:
        begin, end = events[0]["time"], events[-1]["time"] + 4 * S
        some = [e for e in editions if e[0] <= begin][-1:]
        some += [e for e in editions if begin < e[0] <= end]
        lives = dict.fromkeys(since for since, _ in some[1:])
        truths = [failures([(0, machine)], events, lives) for _, machine in some]
        true, due = sum(truths, []), []
        if len(some) == 2:
            due = [f for f in truths[0] if f[:2] in [g[:2] for g in truths[1]]]
            due = [f for f in due if any(live <= f[0] for live in lives[some[1][0]])]
        due = true if len(some) == 1 else due
    else:
        due = true = failures(editions, events)
    is_whole = all(e.get("answer") == 200 and not e["dropped"] for e in events)
    gone, left = {v.get("withdraws") for v in told}, list(true)
    steps = [(frozenset(v["binding"].items()), nanos(v["time"]), v) for v in told]
    for binding, when, v in sorted(steps, key=lambda step: step[1]):
        if v["verdict"] == "violation" and v["id"] not in gone:
            # A missing event may only have made the binding fail sooner.
            near = [f for f in (true if v.get("reason") or "edit" in modes else left)
                    if f[0] == binding and f[1] <= when + slack
                    and (f[1] >= when - slack or v.get("reason") or not is_whole)]
            text = re.escape(v["message"]).replace(r"\?", ".*")
            if not near:
                yield "false", when, true
            elif not (slack or v.get("reason") or any(re.fullmatch(text, f[2]) for f in near)):
                yield "message", when, true
            if near and near[0] in left and not v.get("reason"):
                left.remove(near[0])
    for binding, when, _ in due if not slack and "suspend" not in modes else []:
        same = [v for b, at, v in steps if (b, at) == (binding, when)]
        if is_whole and not same or not told and not modes & {"bad", "retire", "dismiss", "edit"}:
            yield "missing", when, true
        elif is_whole and not modes - {"drop", "adjust", "declare", "lag", "tags"}:
            if all(v["verdict"] != "violation" for v in same):
                yield "needless", when, true


def judge(cluster, family, told, start):
    stories, said, wrong = (collections.defaultdict(list) for _ in range(3))
    for e in family.events:
        stories[e["p"][1:]].append(e)
    told = [v for v in told if v["rule"].startswith(family.name + "_")]
    for v in (v for v in told if v["binding"]):
        said[v["rule"], re.sub(r"\D", "", min(v["binding"].values()))].append(v)
    texts = [machines(cluster, text) for text in family.texts]
    for name in texts[0]:
        editions = [(since, text[name]) for since, text in zip(family.since, texts)]
        for story, events in stories.items():
            for kind, time_ns, true in faults(family, editions, events, said[name, story]):
                wrong[kind, name].append((story, time_ns, true))

    def ms(time_ns):
        return (time_ns - start) // MS

    for (kind, name), cases in sorted(wrong.items()):
        story, time_ns, true = min(cases, key=lambda case: len(stories[case[0]]))
        print(f"\n{kind.upper()} {len(cases)} {family.modes} at {ms(time_ns)}")
        first = max(since for since in family.since if since <= stories[story][0]["time"])
        for since, text in zip(family.since, family.texts):
            if first <= since <= time_ns + S:
                print(since and ms(since), row := re.search(rf"rule {name} .*", text)[0])
        used = "".join(re.findall(r"f\d+_(\w)\b", row))
        used += "".join(dict(n="s", x="s", y="s", l="a", m="q", w="ta").get(e, "") for e in used)
        print("  true:", [(*sorted(dict(b).values()), ms(at), text) for b, at, text in true])
        for e in (e for e in stories[story] if e["event"][-1] in used):
            rest = (e.get(each) for each in ("event", "k", "v", "o", "source", "answer"))
            print("  ", ms(e["time"]), ms(e["stamp"]), *rest, "DROPPED" * e["dropped"])
        for v in said[name, story]:
            marks = [word for word in ("suspect", "old_text", "withdraws") if v.get(word)]
            print("  >", ms(nanos(v["time"])), v["verdict"], *marks, *v["binding"].values(),
                  v["message"][:30], v.get("reason", "")[:50])
    count = sum(v["verdict"] == "violation" for v in told)
    print(f"== {family.modes}: {len(texts)} texts, {count} violations, wrong {[*wrong]}")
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
run(steps, nodes=3 - SMALL, options=["--source-wait", "5s", *["--shards", "2"] * SMALL])
