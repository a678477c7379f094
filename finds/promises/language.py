#!/usr/bin/env python3
"""Compares `check`, or a cluster under faults, with models written from docs/rules.md.

Usage: language.py SEED [cluster]. Times lie on a grid, so events often fall exactly on an edge.
"""

import collections
import json
import math
import random
import re
import signal
import subprocess
import tempfile
import time
from fractions import Fraction
from pathlib import Path

from rig import ARGS, cluster, need, ns_of, run, say, text_of

dice = random.Random(int(ARGS[0]))
GRID = 10**8
FIELDS = "k: key, to: key, v: int, d: decimal, s: text, o: optional int"
EVENTS = f"""event a(j: key, {FIELDS}) event c({FIELDS})
event b(j: key, {FIELDS}) with v as found from last a by k within 1700ms
"""


class Model:
    """One key of one rule. `on` and `ring` return whether the step fails."""

    child = ""

    def __init__(self, t, n):
        self.t, self.n, self.due, self.x, self.past = t, n, None, None, []

    def start(self, e, x):
        self.x, self.due = x, e["t"] + self.t

    def end(self):
        self.x = self.due = None

    def ring(self):
        self.end()

    def window(self, e, field, kind="a"):
        self.past = [p for p in self.past + [e] * (e["event"] == kind) if p["t"] >= e["t"] - self.t]
        return [p[field] for p in self.past]


class Followed(Model):
    "expect a followed by b if v > 3 within {t}"

    def on(self, e, kind):
        if kind == "a" and not self.x:
            self.start(e, 1)
        elif kind == "b" and e["v"] > 3:
            self.end()

    def ring(self):
        self.end()
        return True


class Matched(Followed):
    "expect a matched by b on s within {t}"

    def on(self, e, kind):
        if kind != "c" and not self.x:
            self.start(e, e)
        elif kind != "c" and kind != self.x["event"]:
            first = self.x
            self.end()
            return first["s"] != e["s"]


class Every(Followed):
    "expect a every {t} until c"

    def on(self, e, kind):
        if kind == "a":
            self.start(e, 1)
        elif kind == "c":
            self.end()


class OnlyAfter(Model):
    "expect b only after a within {t} until c"

    def on(self, e, kind):
        Every.on(self, e, kind)
        return kind == "b" and not self.x


class NoAfter(Model):
    "expect no b after a until c for {t}"

    def on(self, e, kind):
        Every.on(self, e, kind)
        return kind == "b" and self.x


class Times(Model):
    "expect a at most {n} times in any {t}"

    def on(self, e, kind):
        return len(self.window(e, "v")) > self.n and kind == "a"


class Distinct(Model):
    "expect a at most {n} distinct s in any {t}"

    def on(self, e, kind):
        return len(set(self.window(e, "s"))) > self.n and kind == "a"


class Sum(Model):
    'window w = sum(a.d) in any {t} state start {{ on a or b if w > {n} fail "x" -> done }}'

    def on(self, e, kind):
        return sum(map(Fraction, self.window(e, "d"))) > self.n and kind != "c"


class Span(Model):
    """window lo = min(a.v) in any {t} window hi = max(a.v) in any {t}
    state start {{ on b if not has(lo) or not has(hi) or hi - lo == v fail "x" }}"""

    def on(self, e, kind):
        w = self.window(e, "v")
        return kind == "b" and (not w or max(w) - min(w) == e["v"])


class Optional(Model):
    """window w = count(a if has(o) and not (o in (1, 2))) in any {t}
    state start {{ on c if w == {n} fail "x" }}"""

    def on(self, e, kind):
        return sum(o not in (None, 1, 2) for o in self.window(e, "o")) == self.n and kind == "c"


class Since(Followed):
    """state start {{ on a -> one }} state one {{ on b -> two on c -> done }}
    state two {{ on c -> done on b -> two after {t} since one fail "x" -> done }}"""

    def on(self, e, kind):
        if kind == "a" and not self.x:
            self.x = e["t"]
        elif kind == "b" and self.x:
            self.due = max(self.x + self.t, e["t"])
        elif kind == "c":
            self.end()


class Computed(Followed):
    """var x: int = 0 state start {{ on a set x = v -> one }}
    state one {{ on b set x = 99 on c -> done after x * 100ms fail "x" -> done }}"""

    def on(self, e, kind):
        if kind == "a" and not self.x:
            self.x, self.due = 1, e["t"] + max(e["v"], 0) * GRID
        elif kind == "c":
            self.end()


class Transfer(Model):
    """var x: int = 0 state start {{ on a if x - v < -{n} set x = 0 fail "x"
    on a set x = x - v on a(k = to) set x = x + v }}"""

    def on(self, e, kind):
        if kind in ("a", "to"):
            self.x = (self.x or 0) + (e["v"] if kind == "to" else -e["v"])
        if kind == "a" and self.x < -self.n:
            self.x = 0
            return True


class Rounded(Model):
    """var x: decimal = 0 state start {{ on a set x = x + round(d * v / 4, 1) - floor(d / {n})
    on b set x = x + round_even(d / 2, 2) + ceil(v / -3) on c if abs(x) > 1.5 fail "x" -> done }}"""

    def on(self, e, kind):
        x, d, v = self.x or 0, Fraction(e["d"]), e["v"]
        if kind == "a":
            tenths = math.floor(abs(d * v / 4) * 10 + Fraction(1, 2)) * (1 if d * v > 0 else -1)
            self.x = x + Fraction(tenths, 10) - math.floor(d / self.n)
        elif kind == "b":
            self.x = x + round(d / 2, 2) + math.ceil(Fraction(v, -3))
        elif abs(x) > 1.5:
            self.x = 0
            return True


class Like(Model):
    r'state start {{ on c if s like "a?*b" or s like "\\*?" fail "x" }}'

    def on(self, e, kind):
        return kind == "c" and re.fullmatch(r"a..*b|\*.", e["s"], re.S)


class LookUp(Model):
    'state start {{ on b if found > v fail "x" }}'

    def on(self, e, kind):
        self.x = e if kind == "a" else self.x
        return kind == "b" and self.x and e["t"] - self.x["t"] <= 17 * GRID and self.x["v"] > e["v"]


class Parent(Model):
    """state start {{ on c -> closed on a -> open }}
    state closed {{ on a fail "x" -> done after 200ms -> done }}
    state open {{ on b -> done on c -> closing after 6s -> done }}
    state closing {{ on b fail "x" -> done after {t} fail "x" -> done }}"""

    def on(self, e, kind):
        states = self.x = self.x or {}
        fails = False
        if kind == "c":
            states.update({j: (e["t"] + self.t, "closing") for j in states
                           if states[j][1] == "open"})
            states.setdefault(None, (e["t"] + 2 * GRID, "closed"))
        elif kind == "b":
            fails = states.pop(e["j"], (0, ""))[1] == "closing"
        elif e["j"] not in states and not (fails := None in states):
            states[e["j"]] = e["t"] + 60 * GRID, "open"
        self.due = min(states.values(), default=[None])[0]
        self.child = e["j"]
        return fails

    def ring(self):
        self.child = min(self.x, key=self.x.get)
        state = self.x.pop(self.child)[1]
        self.due = min(self.x.values(), default=[None])[0]
        return state == "closing"


MODELS = [Followed, Matched, Every, OnlyAfter, NoAfter, Times, Distinct, Sum, Span, Optional,
          Since, Computed, Transfer, Rounded, Like, LookUp, Parent]


def make(ticks, each):
    rules = {f"{m.__name__}{i}": (m, dice.choice([1, 2, 5, 17, 60]) * GRID, dice.randint(1, 5))
             for m in MODELS for i in range(2)}
    text = EVENTS + "".join(
        f"rule {name} per k{', j' * (m is Parent)} "
        f"{{ {m.__doc__.format(t=f'{t // 10**6}ms', n=n)} }}\n"
        for name, (m, t, n) in rules.items())
    trace = []
    for tick in range(ticks):
        for _ in range(each):
            k, to = (f"k{int(dice.random() ** 2 * each * 4)}" for _ in range(2))
            trace.append({
                "event": dice.choice("aaabbc"), "source": f"s{dice.randrange(5)}",
                "t": 18 * 10**17 + tick * GRID + dice.choice([0, 0, 0, 1]),
                "j": f"j{dice.randrange(3)}",
                "k": k, "to": dice.choice([k, to, to]), "v": dice.randint(-2, 9),
                "d": f"{dice.randint(-300, 300) / 100:.2f}", "o": dice.choice([None, 1, 2, 3, 4]),
                "s": dice.choice(["", "ab", "a😀b", "a\nxb", "*😀", "*", "A.b", "a*bb"])})
    return rules, text, sorted(trace, key=lambda e: (e["t"], e["source"]))


def expected(rules, trace):
    failures = collections.Counter()
    for name, (model, t, n) in rules.items():
        keys = collections.defaultdict(lambda: model(t, n))

        def reach(key, now):
            while (due := keys[key].due) is not None and due < now:
                if keys[key].ring():
                    failures[name, key + keys[key].child, due] += 1

        for e in trace:
            second = [(e["to"], "to")] * (model is Transfer and e["event"] == "a")
            for key, kind in [(e["k"], e["event"])] + second:
                reach(key, e["t"])
                if keys[key].on(e, kind):
                    failures[name, key + keys[key].child, e["t"]] += 1
        for key in keys:
            reach(key, math.inf)
    return failures


def step_of(verdict, shift):
    key = verdict["binding"].get("k", "") + verdict["binding"].get("j", "")
    return verdict["rule"], key, ns_of(verdict["time"]) - shift


def on_cluster(text, file):
    with cluster("--shards", "5") as c:
        c.must("retention", "--keep-events", "1h")
        c.apply(text)
        sender = c.spawn("./slicewatch", "send", file, "--live", "--cluster", c.addresses(),
                         "--credentials", c.credentials("admin"), stdout=subprocess.PIPE)
        time.sleep(12)
        for fault in dice.sample(["kill", "pause", "outage", "join", "stop"], 5):
            node = dice.randrange(3)
            say(fault, node)
            if fault == "join":
                c.join(3)
            elif fault == "pause":
                c.nodes[node].send_signal(signal.SIGSTOP)
                time.sleep(dice.choice([2, 6]))
                c.nodes[node].send_signal(signal.SIGCONT)
            else:
                chosen = c.live() if fault == "outage" else [node]
                for node in chosen:
                    c.kill(node, signal.SIGTERM if fault == "stop" else signal.SIGKILL)
                for node in chosen:
                    c.start_node(node)
            time.sleep(12)
        shift = json.loads(sender.communicate(timeout=200)[0])["shift_ns"]
        need(sender.returncode == 0, "send failed")
        c.settle()
        time.sleep(25)
        verdicts = c.verdicts()
        twins = [re.findall(r"^slicewatch_digest_mismatches.* (\S+)",
                            c.ok("GET", "/metrics", node=n), re.M) for n in c.live()]
        done, replayed = c.backtest("--since", "1h", "--fresh")
        say("digest mismatches", twins, "backtest", done.returncode, done.stderr[-500:])
        return {"stored": verdicts, "backtest": replayed}, shift


def main():
    rules, text, trace = make(*((800, 40) if "cluster" in ARGS else (400, dice.choice([3, 60]))))
    want = expected(rules, trace)
    with tempfile.TemporaryDirectory() as folder:
        file, rule_file = Path(folder, "trace.jsonl"), Path(folder, "all.rules")
        file.write_text("".join(json.dumps({**e, "time": text_of(e["t"])}) + "\n" for e in trace))
        rule_file.write_text(text)
        if "cluster" in ARGS:
            lists, shift = on_cluster(text, file)
        else:
            done = subprocess.run(["./slicewatch", "check", rule_file, "--events", file, "--json",
                                   "--until", text_of(trace[-1]["t"] + 10**11)],
                                  capture_output=True, text=True)
            need(done.returncode == 1, done.stderr)
            lists, shift = {"check": list(map(json.loads, done.stdout.splitlines()))}, 0
    wrong = 0
    for name, verdicts in lists.items():
        got = collections.Counter(step_of(v, shift) for v in verdicts
                                  if v["verdict"] == "violation")
        others = [v for v in verdicts if v["verdict"] != "violation"
                  and not v["reason"].startswith("no match:")]
        for label, some in ("false", got - want), ("missing", want - got):
            wrong += len(some)
            say(name, label, collections.Counter(r for r, _, _ in some), list(some)[:3])
        say(name, len(others), "inconclusive", others[:1])
        wrong += len(others) + len(verdicts) - len({v["id"] for v in verdicts})
    return not wrong, f"{len(trace)} events, {sum(want.values())} true failures, {wrong} wrong"


if __name__ == "__main__":
    run(main)
