"""docs/semantics.md as an interpreter of the machines that `rules explain` prints."""

import re

UNITS = {"ms": 10**6, "s": 10**9}
KEYS = dict.fromkeys("nabcxylm", "pk") | dict(o="p", q="p", r="p", z="k", t="pkj", w="kj")
LINE = re.compile(r'(.*?)(?: if (.*?))?(?: set (.*?))?(?: fail (f?".*"))?(?: -> (\w+))?$')
WINDOW = re.compile(r"window w = (\w+)\((.*?)(?:\.v)?(?: if (.*))?\) in any (\w+)")


def code(text):
    text = re.sub(r"\b(\d+)(ms|s)\b", lambda m: str(int(m[1]) * UNITS[m[2]]), text or "True")
    text = text.replace("true", "True").replace("false", "False")
    text = re.sub(r"has\((\w+)\)", r"(\1 is not None)", text)
    return compile(re.sub(r"\bx [+-] [v1]\b|\bw\b(?!}| is)", r"fit(\g<0>)", text), "rule", "eval")


def fit(number):
    number.to_bytes(8, signed=True)
    return number


class Machine:
    def __init__(self, text, written):
        head, *rows = (row.strip() for row in text.splitlines())
        self.keys = re.findall(r"\w", head.split(" per ")[1])
        self.initial, self.states, self.timers, self.window = {}, {}, {}, None
        for row in rows:
            if m := re.match(r"var (\w+): \w+ = (.*)", row):
                self.initial[m[1]] = eval(m[2])
            elif m := WINDOW.match(row):
                self.window = m[1], m[2], code(m[3]), eval(code(m[4]))
            elif row.startswith("state"):
                lines = self.states[state := row.split()[1]] = []
            elif row != "}":
                start, guard, sets, fail, arrow = LINE.match(row).groups()
                word, on = start.split(" ", 1)
                if word != "on":
                    self.timers[state], on = code("time + " * (word == "after") + on), None
                sets = [each.split(" = ") for each in sets.split(", ")] if sets else []
                for each in on.split(" or ") if on else [None]:
                    lines.append((each, code(guard), {a: code(b) for a, b in sets}, fail, arrow))
        self.first = next(iter(self.states))
        self.triggers = [*dict.fromkeys(re.findall(r"f\d+_\w\b(?:\(k = j\))?", written))]
        self.levels = {(*self.fields(on),) for on, *_ in self.states[self.first]} | {(*self.keys,)}

    def fields(self, on):
        own = KEYS[on.split("_")[1][0]]
        return {key: "j" if key == "k" and "(" in on else key for key in self.keys if key in own}


def with_matches(events):
    """Yields each event that a record becomes, and the looked-up fields that it lacks."""
    for n, e in enumerate(events):
        def last(kind, key, value, ms):
            return next((o for o in events[:n][::-1] if o["event"][-1] == kind and o[key] == value
                         and e["time"] - o["time"] <= ms * 10**6), None)

        kind, stem = e["event"][-1], e["event"][:-1]
        if kind == "s":
            yield from (({**e, "event": stem + each}, "") for each in "nxy")
        elif kind == "l":
            o = last("a", "k", e["k"], 1500)
            yield ({**e, "v": o["v"]}, "") if o else (e, "pv")
        elif kind == "m":
            o = last("q", "p", e["p"], 2000)
            yield ({**e, "v": o["v"]}, "") if o else (e, "v")
        elif kind == "w":
            t = last("t", "j", e["j"], 1000)
            o = t and last("a", "k", t["k"], 1500)
            yield {**e, "k": t and t["k"], "v": o and o["v"]}, "" if o else "v" if t else "kv"
        else:
            yield e, ""


def failures(editions, events, lives=None):
    """The failures of one story. `editions` has each adjusted machine, after its time."""
    rows, held, found, first = {}, {}, [], editions[0][1]

    def at(time):
        return [machine for since, machine in editions if since <= time][-1]

    def deadline(state, values, time):
        if state not in first.timers:
            return None
        due = eval(at(time).timers[state], {**values, "time": time})
        for since, machine in editions:
            if time < since <= due:
                due = eval(machine.timers[state], {**values, "time": time})
        return due

    def step(binding, row, on, event):
        try:
            if row[0]:
                take_line(binding, row, on, event)
        except OverflowError:
            rows[binding] = None, {}, None

    def take_line(binding, row, on, event):
        state, values, due = row
        time, scope = event["time"], {**event, **values, "fit": fit}
        for trigger, guard, sets, fail, arrow in at(time).states[state]:
            if trigger == on and eval(guard, scope):
                if fail:
                    found.append((binding, time, eval(fail, scope)))
                values = values | {name: eval(value, scope) for name, value in sets.items()}
                if arrow == "done":
                    return rows.pop(binding, None)
                if arrow:
                    state, due = arrow, deadline(arrow, values, time)
                    due = time + 10**6 * (not on) if due is not None and due <= time else due
                if arrow or sets:
                    rows[binding] = state, values, due
                return

    def pass_time(time):
        while due := [(r[2], [*b]) for b, r in rows.items() if r[2] is not None and r[2] < time]:
            when, binding = min(due)
            step(frozenset(binding), rows[frozenset(binding)], None, {"time": when})

    def used(name):
        names = set()
        for on in (on for on in first.triggers if on.startswith(name)):
            names |= {*first.fields(on).values()}
            for trigger, guard, sets, fail, _ in sum(first.states.values(), []):
                for part in (guard, *sets.values(), code(fail)) if trigger == on else ():
                    names |= {*part.co_names}
            if first.window and first.window[1] == on:
                names |= {*first.window[2].co_names, "v" * (first.window[0] != "count")}
        return names

    def look(time):
        for when in sorted(when for when, live in (lives or {}).items() if live is None):
            if when <= time:
                pass_time(when)
                lives[when] = {*rows} | {b for b in held if held[b][-1][0] + first.window[3] > when}
        pass_time(time)

    for event, lacking in with_matches(events):
        look(event["time"])
        if lacking and used(event["event"]) & {*lacking}:
            continue
        for on in (on for on in first.triggers if on.startswith(event["event"])):
            fields = first.fields(on)
            binding = frozenset((key, event[field]) for key, field in fields.items())
            if first.window:
                kind, feed, test, span = first.window
                if feed == on and eval(test, {**event}):
                    held.setdefault(binding, []).append((event["time"], event["v"]))
                some = [v for time, v in held.get(binding, []) if event["time"] - time <= span]
                how = {"count": len, "sum": sum, "min": min, "max": max}[kind]
                event = {**event, "w": how(some) if some or kind[0] != "m" else None}
            reached = {b: row for b, row in rows.items() if binding <= b}
            if (*fields,) in first.levels and binding not in rows:
                parent = max((b for b in rows if b < binding), key=len, default=None)
                reached[binding] = rows.get(parent, (first.first, first.initial, None))
            for b, row in reached.items():
                step(b, row, on, event)
    look(events[-1]["time"] + 10**11)
    return found
