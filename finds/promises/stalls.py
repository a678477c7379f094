#!/usr/bin/env python3
"""Slow sources change no verdict, and gaps that prove empty release what they held back.

Usage: stalls.py SEED [silence] [dismiss] [edits] [faults]. Five bridges play a trace with exact
times, and stall at random. With `silence`, further sources with no events fall silent and return.
The violations must in the end be those of the models in language.py.

With `late`, `newcomer`, `retired` or `lost`, some events are never accepted. No key may then have
more violations, by any time, than true failures, and each that truly fails needs a verdict.
"""

import collections
import json
import random
import signal
import threading
import time

import language
from language import dice
from rig import ARGS, PORT, cluster, need, run, say, standing, until

TYPES = {"s0": "a", "s1": "ab", "s2": "b", "s3": "c", "s4": "abc"}
SECONDS = 70
HELD_BACK = [how for how in ("late", "newcomer", "retired") if how in ARGS]
refusals = []


def relay(c, name, types, number, events, more):
    query = f"source={name}&incarnation=1&sequence={number}&error_ms=0&types={','.join(types)}"
    answer = until(lambda: (r := c.post(*events, query=f"{query}&{more}", timeout=2,
                                        node=random.choice(c.live() or [0])))[0]
                   not in (0, 429, 503) and r, 120, .05)
    refusals.extend([answer] * (not answer or answer[0] != 200 and name not in HELD_BACK))


def play(c, name, events):
    sent = 0
    while sent < len(events):
        now = time.time_ns() - 10**8
        batch = [e for e in events[sent:] if e["time"] <= now]
        relay(c, name, TYPES[name], sent, batch, f"promise={now}")
        sent += len(batch)
        time.sleep(random.uniform(1, 4) if random.random() < .02 else .15)
    relay(c, name, TYPES[name], sent, [], "close=true")


def stay_quiet(c, name, types, start, length):
    time.sleep(start)
    relay(c, name, types, 0, [], f"promise={time.time_ns()}")
    say(name, types, "falls silent")
    time.sleep(length)
    if "dismiss" in ARGS:
        for gap in {g["id"] for v in c.verdicts() for g in v.get("gaps", [])
                    if g["source"] == name}:
            c.ok("POST", "/v1/gaps/dismiss", {"gap": gap})
    relay(c, name, types, 0, [], "close=true")
    say(name, "returns")


def hold_back(c, how, types, events):
    """A source whose events of 4 s never count."""
    time.sleep(events[0]["time"] / 1e9 - time.time() - 1)
    if how != "newcomer":
        relay(c, how, types, 0, [], f"promise={events[0]['time'] - 10**9}")
    time.sleep(25)
    if how == "retired":
        c.ok("POST", "/v1/sources/retire", {"names": [how]})
    else:
        relay(c, how, types, 0, events, "close=true")


def edit(c, text):
    for n in range(6):
        time.sleep(9)
        c.ok("PUT", "/v1/rules", {"files": {"main.rules": text.replace('"x"', f'"x{n}"')}})


def harm(c):
    for _ in range(4):
        time.sleep(13)
        node, fault = dice.randrange(3), dice.choice(["kill", "pause", "outage"])
        say(fault, node)
        if fault == "pause":
            c.nodes[node].send_signal(signal.SIGSTOP)
            time.sleep(4)
            c.nodes[node].send_signal(signal.SIGCONT)
            continue
        for node in [node] if fault == "kill" else range(3):
            c.kill(node)
            c.start_node(node, "--join", f"127.0.0.1:{PORT}")


def main():
    rules, text, trace = language.make(SECONDS * 10, dice.choice([2, 6]))
    for e in trace:
        e["source"] = dice.choice([s for s in TYPES if e["event"] in TYPES[s]])
        e["lost"] = "lost" in ARGS and dice.random() < .01
    held = {how: dice.choice(list(TYPES.values())) for how in HELD_BACK}
    for how, types in held.items():
        first = trace[0]["t"] + dice.randint(5, 35) * 10**9
        for e in trace:
            if 0 <= e["t"] - first < 4e9 and e["event"] in types and dice.random() < .3:
                e["source"] = how
    trace.sort(key=lambda e: (e["t"], e["source"]))
    want = language.expected(rules, trace)
    with cluster("--source-wait", "10s") as c:
        c.apply(text)
        for name in TYPES:
            relay(c, name, TYPES[name], 0, [], f"promise={time.time_ns()}")
        zero = trace[0]["t"]
        shift = time.time_ns() + 10**9 - zero
        jobs = [(play, name, [{**e, "time": e["t"] + shift} for e in trace if e["source"] == name])
                for name in TYPES]
        jobs += [(stay_quiet, f"quiet{n}", dice.choice(list(TYPES.values())), dice.uniform(3, 45),
                  dice.uniform(15, 30)) for n in range(dice.randint(1, 3)) if "silence" in ARGS]
        jobs += [(hold_back, how, types, [{**e, "time": e["t"] + shift} for e in trace
                                          if e["source"] == how]) for how, types in held.items()]
        jobs += [(edit, text)] * ("edits" in ARGS) + [(harm,)] * ("faults" in ARGS)
        threads = [threading.Thread(target=job[0], args=(c, *job[1:])) for job in jobs]
        say("playing")
        [thread.start() for thread in threads]
        [thread.join() for thread in threads]
        need(not refusals, refusals[:1])
        c.settle()
        time.sleep(10)
        need(until(lambda: c.status()["lag_ms"] < 2000, 150, 1), "it has not caught up")
        time.sleep(8)
        verdicts = c.verdicts()
        twins = [line for node in c.nodes for line in c.log(node).splitlines() if "differ" in line]

    def step(v):
        return language.step_of(v, shift)

    got = collections.Counter(map(step, standing(verdicts)))
    say("gaps", {(g["cause"], g["source"]) for v in verdicts for g in v.get("gaps", [])}, twins[:2])
    false, missing = got - want, want - got
    if held or "lost" in ARGS:
        times, named = collections.defaultdict(lambda: ([], [])), {step(v)[:2] for v in verdicts}
        for side, steps in enumerate((got, want)):
            for rule, key, t in sorted(steps.elements()):
                times[rule, key][side].append(t)
        false = [(*key, t) for key, (told, true) in times.items() for i, t in enumerate(told)
                 if i >= len(true) or true[i] > t]
        say("violations at other steps", collections.Counter(r for r, _, _ in got - want))
        for one in [s for s in got - want if not any(
                t < s[2] and not got[(*s[:2], t)] >= want[(*s[:2], t)]
                for t in times[s[:2]][1])]:
            false.append(one)
        accepted = [e for e in trace if e["source"] in TYPES and not e["lost"]]
        certain = want & language.expected(rules, accepted)
        missing = [s for s in missing if s[:2] not in named and (s in certain
                   or "retired" not in held)]
        say("failures with no verdict at their step", collections.Counter(
            r for r, _, _ in set(certain) - set(map(step, verdicts))))
    for label, some in ("false", false), ("missing", missing):
        say(label, collections.Counter(r for r, _, _ in some))
        for one in sorted(some, key=lambda s: s[2])[:3]:
            say(one, (one[2] - zero) / 1e9, rules[one[0]][1:],
                json.dumps([v for v in verdicts if step(v) == one])[:1500])
            say([(e["event"], e["j"], e["source"], e["lost"], e["t"] - one[2]) for e in trace
                 if e["k"] == one[1].split("j")[0] and -13e9 < e["t"] - one[2] <= 0][-25:])
    return not (false or missing or twins), (
        f"{sum(want.values())} true failures, {len(false)} false, {len(missing)} missing")


run(main)
