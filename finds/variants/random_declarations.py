#!/usr/bin/env python3
"""Edits declarations at random, posts odd records, and judges each by its instance's own text.

The case is a seed. Each kind of record has a rule of no team, and rules of two teams.
"""

import collections
import json
import random
from concurrent.futures import ThreadPoolExecutor

from rig import CASE, run
from sources import catch_up, stored

RANDOM = random.Random(int(CASE or 1))
KINDS, EDITS, KEYS = 30, 4, 12
SPELT = {"a": '"a"', "b": '"n.b"', "c": 'sum "c[]"', "d": '"d"', "e": '"a"', "t": '"t"'}
SPELT["u"] = 'sum "u[]"'
ABSENT = object()


def field(name):
    types = ["int", "int", "decimal"] + ["text"] * ("sum" not in SPELT[name])
    return RANDOM.choice(types), RANDOM.random() < 0.4


def edit(kind, old, step):
    new = {**old, "fields": dict(old["fields"])}
    removes = RANDOM.random() < 0.4
    for name in RANDOM.sample("abcde", 2):
        if removes:
            new["fields"].pop(name, None)
        else:
            new["fields"][name] = field(name)
            if new["fields"].pop({"a": "e", "e": "a"}.get(name), None):
                new["fields"][name] = field(name)[0], False
    if kind % 2 and step == 1:
        new["fields"] = {**old["fields"], "t": field("t"), "u": field("u")}
    if not kind % 2 and RANDOM.random() < 0.25:
        new["name"] = f"ev{kind}_{RANDOM.randrange(3)}"
    if not kind % 2 and RANDOM.random() < 0.4:
        new["if"] = RANDOM.choice([None, ("s", "x"), ("s", "y"), ("z", "x")])
    return new


def declare(kind, event):
    fields = ["k: key"] + [
        f"{name}: {'optional ' * optional}{of} from {SPELT[name]}"
        for name, (of, optional) in event["fields"].items()
    ]
    case = ""
    if event["if"]:
        fields.append(event["if"][0] + ": text")
        case = ' if %s == "%s"' % event["if"]
    head = f'event {event["name"]} from "rec{kind}"'
    return f'event open{kind}(k: key)\n{head}({", ".join(fields)}){case}\n'


def write(kind, event, names, step):
    """Gives a rule's text, and what it reads."""
    name, test, absent = RANDOM.choice(names or [None]), "", False
    if name:
        of, optional = event["fields"][name]
        test = f'{name} == "big"' if of == "text" else f"{name} > 100"
        absent = optional and RANDOM.random() < 0.5
        test = " if " + (f"not has({name})" if absent else f"has({name}) and " * optional + test)
    text = f"""rule r{kind} per k {{ state start {{ on open{kind} -> o }}
      state o {{ on {event["name"]}{test} fail "{step}" -> done after {9 - step}h -> done }} }}\n"""
    return text, (event, name, absent)


def fits(value, of):
    return type(value) in {"int": (int,), "decimal": (int, float), "text": (str, int, float)}[of]


def truth(values, event, name, absent):
    """Whether a record breaks a text, or None if that text cannot read it."""
    if event["if"] and values[event["if"][0]] is ABSENT:
        return None
    if event["if"] and values[event["if"][0]] != event["if"][1]:
        return False
    if not name:
        return True
    (of, optional), value = event["fields"][name], values["a" if name == "e" else name]
    if value is ABSENT:
        return absent if optional else None
    if not fits(value, of):
        return None
    return not absent and (value == "big" if of == "text" else value > 100)


def record(kind, key):
    odd = RANDOM.choice([[], [ABSENT], [ABSENT, ABSENT, 500.5, "big"]])
    values = {name: RANDOM.choice([500, 500, 500, 5, *odd]) for name in "abcdtu"}
    values |= {name: RANDOM.choice(["x", "x", "x", "y", "y", *odd[:1]]) for name in "sz"}
    line = {"event": f"rec{kind}", "k": key}
    for name, value in values.items():
        if value is not ABSENT:
            line |= {"n": {"b": value}} if name == "b" else {name: value}
            line |= {name: [value]} if name in "cu" else {}
    return values, json.dumps(line)


def steps(cluster):
    events = [{"name": f"ev{n}_0", "fields": {}, "if": None} for n in range(KINDS)]
    for event in events[1::4]:
        event["if"] = ("s", "x")
    texts, teams, history = {}, {}, collections.defaultdict(list)
    for step in range(EDITS):
        events, file = [edit(n, old, step) for n, old in enumerate(events)], ""
        for n, event in enumerate(events):
            text, texts[f"r{n}", step] = write(n, event, sorted({*event["fields"]} - {*"tu"}), step)
            history[n].append(declare(n, event).split("\n")[1] + text.split("\n")[1])
            file += declare(n, event) + text
        cluster.apply(file, fresh=True)
        for team in "tu" * (step == 1):
            cluster.must("POST", "/v1/teams/set", {"name": team})
            rules = {f"{team}.r{n}": write(n, events[n], [team], 1) for n in range(1, KINDS, 2)}
            files = {"main.rules": "".join(text for text, _ in rules.values())}
            cluster.must("PUT", f"/v1/rules?team={team}", {"files": files, "fresh": True})
            teams |= rules
        texts |= {(rule, step): reads for rule, (_, reads) in teams.items()}
        keys = [(n, f"{step}-{k}") for n in range(KINDS) for k in range(KEYS)]
        cluster.post(*({"event": f"open{n}", "k": key} for n, key in keys))
    keys = [f"{step}-{k}" for step in range(EDITS) for k in range(KEYS)]
    RANDOM.shuffle(keys)
    records = {(n, key): record(n, key) for key in keys for n in range(KINDS)}
    with ThreadPoolExecutor(8) as pool:
        path = "/v1/events?on_arrival=true"
        answers = list(pool.map(lambda each: cluster.call("POST", path, each[1]), records.values()))
    catch_up(cluster)
    told, tally, wrong = collections.defaultdict(dict), collections.Counter(), 0
    for verdict in stored(cluster):
        told[verdict["rule"], verdict["binding"].get("k")][verdict["verdict"]] = verdict
    for ((n, key), (values, line)), (code, said) in zip(records.items(), answers):
        for rule in (f"r{n}", f"t.r{n}", f"u.r{n}"):
            if reads := texts.get((rule, int(key[0]))):
                fails, got = truth(values, *reads), told[rule, key]
                kind = "violation" if "violation" in got else "doubt" if got else "nothing"
                kind = "gap" if kind == "nothing" and told[rule, None] else kind
                outcome = code, fails, kind, reads[0]["name"] != events[n]["name"]
                tally[outcome] += 1
                is_wrong = code not in (200, 400) or (kind == "violation" and not fails)
                is_wrong |= fails is not False and kind == "nothing"
                is_wrong |= outcome in ((200, True, "doubt", False), (200, True, "gap", False))
                wrong += is_wrong
                if is_wrong and tally[outcome] <= 3:
                    print(outcome, rule, key, reads[1:], line, said, *history[n], sep="\n  ")
                    print([v.get("reason", "")[:200] for v in got.values()])
    print("(status, truly fails, told, renamed):", *sorted(tally.items(), key=str), sep="\n")
    return not wrong, f"{wrong} wrong outcomes"


run(steps, nodes=2)
