#!/usr/bin/env python3
"""Promises about `check`, `rules test` and the compiler. It needs no cluster."""

import csv
import gzip
import io
import json
import subprocess
import tempfile
from pathlib import Path

from probes import check, each, finish
from rig import ns_of, text_of

T, S = 18 * 10**17, 10**9
EVENTS = "event a(k: key, v: int) event b(k: key)\n"
FOLLOWS = EVENTS + "rule r per k { expect a followed by b within 1s }"
ANY = EVENTS + 'rule r per k { state start { on a fail f"{v}" } }'


def tool(*args, data=b""):
    return subprocess.run(["./slicewatch", *args], input=data, capture_output=True)


def lines(events):
    return "".join(json.dumps(e) + "\n" for e in events).encode()


def judge(rules, trace, *options):
    (folder / "x.rules").write_text(rules)
    done = tool("check", folder / "x.rules", "--events", "-", "--json", *options,
                data=trace if isinstance(trace, bytes) else lines(trace))
    return done.returncode, list(map(json.loads, done.stdout.splitlines())), done.stderr.decode()


def e(kind, ns, k="x", **more):
    return {"event": kind, "time": text_of(T + ns), "k": k, "v": 1, **more}


def formats():
    trace = [e("a", 0, 'q"u,o;t|e\té'), e("a", 1), e("b", S + 1), e("a", 2 * S, "last")]
    forms = {"array": json.dumps(trace).encode(), "gzip": gzip.compress(lines(trace)),
             "indented": "".join(json.dumps(x, indent=1) for x in trace).encode(),
             "joined": gzip.compress(lines(trace[:1])) + gzip.compress(lines(trace[1:])),
             "null first": b"null\n" + lines(trace),
             "null later": lines(trace).replace(b"\n", b"\r\nnull\r\n"),
             "reversed": lines(trace[::-1]), "UTF-16": lines(trace).decode().encode("utf-16")}
    for separator, coding in zip(",;|\t", ["utf-8", "utf-8-sig", "utf-8", "utf-16"]):
        out = io.StringIO()
        csv.writer(out, delimiter=separator).writerows([trace[0], *(x.values() for x in trace)])
        forms[repr(separator)] = out.getvalue().encode(coding)
    for name, data in forms.items():
        r = judge(FOLLOWS, data)
        check("P116 P241 P244", name, [(v["binding"]["k"], ns_of(v["time"])) for v in r[1]]
              == [(trace[0]["k"], T + S)], r)
    r = judge(FOLLOWS, [{"in": trace, "event": "b"}], "--events-in", "in")
    check("P243", "wrapped", len(r[1]) == 1, r)
    for name, data in {"gzip": forms["gzip"][:-3], "array": forms["array"][:-1],
                       "line": lines(trace)[:-3], "junk": forms["gzip"] + lines(trace),
                       "twice": lines(trace).replace(b'"last"', b'"a","k":"b"')}.items():
        r = judge(FOLLOWS, data)
        check("P86 P114 P119", "damaged " + name, r[:2] == (2, []), r)
    got = [judge(FOLLOWS, [e("a", 0)], "--until", text_of(T + S - n))[0] for n in (0, 1)]
    check("P115", "--until", got == [1, 0], got)
    r = judge(EVENTS + "rule r per k { expect b only after a within 5s }",
              [e("b", S), e("b", 6 * S, "y")], "--since", text_of(T))
    got = {v["binding"]["k"]: v["verdict"] for v in r[1] if v["binding"]}
    check("P240", "--since", got == {"x": "inconclusive", "y": "violation"}, r)
    times = ["2027-01-04T10:00:00.120Z", "2027-01-04 10:00:00,120 UTC", 1799056800.12,
             "2027-01-04 11:00:00.12+01", "2027-01-04 04:30:00.12 -0530", 1799056800120]
    r = judge(ANY, [e("a", 0, time=t) for t in times + ["2016-12-31T23:59:60.5Z"]])
    check("P245", "times", [ns_of(v["time"]) for v in r[1]]
          == [1483228800 * S - 1] + [1799056800120000000] * 6, r)
    for time, more in (12, []), ("2027-01-04 10:00", []), ("2027-10-31 02:30", ["--zone=CET"]):
        check("P245", f"unclear {time}", judge(ANY, [e("a", 0, time=time)], *more)[0] == 2)
    r = judge(FOLLOWS, [e("b", 9, "ab", source="s"), e("b", 0, "AB", source="s"), e("zz", 0)])
    check("P246", "notes", all(word in r[2] for word in ("zz", "AB")), r)


def language():
    r = judge(EVENTS + 'rule r per k { var n: int = 0 state start { on a set n = n + v '
              'on b fail "x" } }', [e("a", 0, v=2**63 - 1), e("a", 1), e("a", 2), e("b", 3)])
    check("P96", "overflow", [v["verdict"] for v in r[1]] == ["inconclusive"], r)
    r = judge(EVENTS + 'rule r per k { window w = sum(a.v) in any 1s state start '
              '{ on b fail f"{w}" } }', [e("a", 0, v=2**63 - 1), e("a", 5, v=7), e("b", S + 1)])
    check("P165", "an unread overflow", [v["message"] for v in r[1]] == ["7"], r)
    for n in 256, 257, 30000:
        r = judge(EVENTS + f"rule r per k {{ expect a at most {n} times in any 1s }}",
                  [e("a", i) for i in range(n)] + [e("a", S), e("a", S + 2)])
        check("P164", f"{n} times", [ns_of(v["time"]) for v in r[1]] == [T + S], r)
    r = judge('event a(k: key, v: int) event b(k: key) with v from last a by k within 1s '
              'rule r per k { state start { on b fail f"{v}" } }',
              [e("a", 0, v=4), e("b", S), e("b", S + 1), e("b", 9 * S)])
    check("P168 P169", "no match", len(r[1]) == 2 and r[1][0]["message"] == "4"
          and r[1][1]["reason"].startswith("no match:"), r)
    for line in ('if o > 1 fail "x"', 'if has(o) or o > 1 fail "x"', 'fail f"{o}"', "set n = o",
                 'if not (has(o) and n > 1) fail f"{o}"',
                 'if not has(o) and n > 0 -> done on a fail f"{o}"'):
        r = judge("event a(k: key, o: optional int) rule r per k { var n: int = 0 "
                  f"state start {{ on a {line} }} }}", [])
        check("P172", line, r[0] == 2 and "has(" in r[2], r)
    r = judge('event a(k: key from "p.q", v: decimal from sum "l[].x") rule r per k '
              '{ state start { on a fail f"{k} {v}" } }',
              [e("a", 0, p={"q": "in"}, l=[{"x": .1}, {"x": "0.2"}]),
               e("a", 1, p={"q": "in"}, l=[], **{"p.q": "flat"})])
    check("P175", "sums and dots", [v["message"] for v in r[1]] == ["in 0.3", "flat 0"], r)
    r = judge('event window(all: key, in: int, like: int) rule with per all { var has: int = 0 '
              'state show { on window if in > like + has fail "x" } }',
              [e("window", 0, all="z", like=1, **{"in": 2})])
    check("P177 P181", "names", [v["binding"] for v in r[1]] == [{"all": "z"}], r)
    r = judge('event a(p: key) event b(q: key) event c(p: key, q: key) rule r per p, q '
              '{ state start { on a or b -> s } state s { on c fail "x" } }', [])
    check("P97", "no chain", r[0] == 2, r)
    keys = [f"k{i}" for i in range(16)]
    fields = {**dict.fromkeys(keys, "x"), **{f"f{i}": i for i in range(239)}}
    r = judge("event a(" + ",".join(f"{f}: {'key' if f in keys else 'int'}" for f in fields)
              + f") rule r per {','.join(keys)} {{"
              + "".join(f"window w{i} = sum(a.f{238 - i}) in any 1h " for i in range(32))
              + "".join(f"state s{i} {{ on a -> s{i + 1} }} " for i in range(1023))
              + 'state s1023 { on a fail f"{w0} {w31}" } }',
              [e("a", i, **fields) for i in range(1024)])
    check("P182", "limits", [v["message"] for v in r[1]] == [f"{238 * 1024} {207 * 1024}"], r)


def tests():
    check("P251", "examples", tool("rules", "test", "examples").returncode == 0)
    (folder / "t.rules").write_text(FOLLOWS)
    fails = 'expect violation r(k = "x")'
    for story, status in [(f"wait 1s {fails}", 0), ("wait 1s", 1), (f"wait 999ms {fails}", 1),
                          (f"wait 1s {fails} {fails}", 1), (f"wait 2s wait 1s {fails}", 1),
                          ('repeat 4 { wait 250ms } b(k = "x")', 0),
                          ('lost b(k = "x") wait 1s expect inconclusive r(k = "x")', 0)]:
        (folder / "t.tests").write_text(f'test "t" {{ a(k = "x") {story} }}')
        done = tool("rules", "test", folder / "t.rules", folder / "t.tests")
        check("P118 P250", story, done.returncode == status, done)


with tempfile.TemporaryDirectory() as made:
    folder = Path(made)
    each([formats, language, tests])
finish()
