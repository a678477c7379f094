#!/usr/bin/env python3
"""Promises about posts, bridges over HTTP and reading verdicts, on three secured nodes."""

import http.client
import json
import random
import signal
import time
from urllib.parse import quote

from probes import check, each, finish
from rig import PORT, brief, cluster, ns_of, text_of, until

MS = 10**6


def pair(c, n, within="2s"):
    c.ok("PUT", "/v1/rules", {"files": {f"{n}.rules": f"""
        event {n}a(k: key, v: int) event {n}b(k: key)
        rule {n}_follows per k {{ expect {n}a followed by {n}b within {within} }}
        rule {n}_after per k {{ expect {n}b only after {n}a within 1m }}
        rule {n}_once per k {{ expect {n}a at most once in any 5m }}"""}})
    return (lambda k, **m: {"event": n + "a", "k": k, "v": 1, **m},
            lambda k, **m: {"event": n + "b", "k": k, **m})


def kinds(c, rule, k):
    return sorted("withdrawal" if v.get("withdraws") else "suspect" if v.get("suspect")
                  else v["verdict"] for v in c.verdicts(rule) if v["binding"].get("k") == k)


def keyed(c, key, events, query, node=0):
    token = c.credentials("emit").read_text().split("token=")[1].split()[0]
    link = http.client.HTTPSConnection("127.0.0.1", PORT + node, context=c.tls, timeout=30)
    link.request("POST", "/v1/events?" + query, "\n".join(map(json.dumps, events)),
                 {"Authorization": "Bearer " + token, "Idempotency-Key": key})
    answer = link.getresponse()
    return answer.status, json.load(answer)


def counts(c):
    a, b = pair(c, "c")
    r = c.send(a("1", extra=[1]), {"event": "nobody"}, b("1"), a("2", lost=True))
    check("P99 P369", "counts", (r["ignored"], r["lost"], r["repeated"]) == (1, 1, 0), r)
    r = c.call("POST", "/v1/events?on_arrival=true", [a(42), a("42"), a("042")], who="emit")
    check("P368", "an array", r[0] == 200 and r[1]["accepted"] == 3, r)
    q = "on_arrival=true&source=s&incarnation=i&sequence="
    c.send(a("n1"), b("n1"), query=q + "0")
    r = c.send(b("n1"), a("n2"), b("n2"), query=q + "1", node=1)
    check("P70 P369", "an overlap", (r["repeated"], r["next_sequence"]) == (1, 4), r)
    r = c.post(a("n3"), a("n3"), query=q + "9", node=2)
    check("P150 P378", "409", r[0] == 409 and r[1]["next_sequence"] == 4, r)
    keyed(c, "K", [a("i1")], "on_arrival=true")
    r = keyed(c, "K", [a("i1")], "on_arrival=true", 1)
    check("P380", "a repeat", r[0] == 200 and r[1]["repeated"] == 1, r)
    r = keyed(c, "K", [a("i2")], "on_arrival=true&source=other", 2)
    check("P150 P380", "another body", r[0] == 422, r)
    r = c.post(a("m0"), a("m1", v="x"))
    check("P73", "names the line", r[0] == 400 and (r[1]["line"], r[1]["field"]) == (2, "v"), r)
    c.send(a("m0"), a("m1"))
    c.post(a("r0"), a("r1", v="x"))
    c.send(a("other"))
    time.sleep(5)
    for promise, rule, k, want in [
        ("P98", "c_once", "42", ["violation"]), ("P98", "c_once", "042", []),
        ("P380", "c_once", "i1", []), ("P383", "c_follows", "m1", ["violation"]),
        ("P382", "c_follows", "other", ["violation"]), ("P16", "c_follows", "i1", ["violation"]),
    ]:
        check(promise, k, kinds(c, rule, k) == want, kinds(c, rule, k))
    for k in "r0", "r1", "n3", "i2":
        got = kinds(c, "c_follows", k)
        check("P73 P149 P382", k, got and "violation" not in got, got)


def delays(c):
    a, b = pair(c, "d")
    c.send(query="max_delay_ms=6000&types=da,db")
    t = c.now_ns()
    q = "max_delay_ms=100"
    c.send(a("held", time=t), a("late", time=t), a("true", time=t), query=q)
    time.sleep(5.5)
    r = c.post(b("held", time=t + 1000 * MS), query=q + "&source=z", node=1)
    check("P371 P372 P373", "within the longest delay", r[0] == 200, r)
    until(lambda: kinds(c, "d_follows", "late"), 15)
    body = [b("late", time=t + 1000 * MS), a("fine", time=c.now_ns()),
            a("future", time=c.now_ns() + 5000 * MS)]
    first, again = keyed(c, "L", body, q), keyed(c, "L", body, q, 2)
    check("P25 P149 P374", "422", first[0] == 422 and first[1]["accepted"] == 1, first)
    check("P379", "same lines", again[1].get("refused") == first[1]["refused"], (first, again))
    time.sleep(8)
    got = kinds(c, "d_follows", "late")
    check("P197 P374", "withdrawn", {"violation", "withdrawal", "suspect"} <= set(got), got)
    check("P40", "no other", kinds(c, "d_follows", "true") == ["violation"])
    check("P371", "no verdict", not kinds(c, "d_follows", "held"))
    v = [v for v in c.verdicts("d_follows") if v["binding"] == {"k": "true"}][0]
    check("P100 P370", "exact time", ns_of(v["time"]) == t + 2000 * MS, v)


def races(c):
    a, b = pair(c, "r", "1h")
    q = "max_delay_ms=2000"
    c.send(query=q + "&types=ra,rb")
    t = c.now_ns()
    for k, apart, error in ("20", 20, ""), ("200", 200, ""), ("exact", 1, "&error_ms=0"):
        c.send(b(k, time=t), query=q + "&source=x" + error)
        c.send(a(k, time=t + apart * MS), query=q + "&source=y" + error, node=1)
    for k in "issued", "named", "bare":
        t = c.now_ns()
        r = c.send(b(k, time=t), query=q + "&source=x")
        tag = {"issued": r["tag"], "named": text_of(t) + "@x", "bare": text_of(t)}[k]
        c.send(a(k, time=t - 5 * MS, after=tag), query=q + "&source=y", node=2)
    time.sleep(5)
    for k, want in [("20", "suspect"), ("200", "violation"), ("exact", "violation"),
                    ("issued", "violation"), ("named", "violation"), ("bare", "suspect")]:
        got = kinds(c, "r_after", k)
        check("P188 P189 P302 P303 P375", k, got == [want], got)
    c.apply("""event add(k: key, v: int) rule total per k { var n: int = 0
        state start { on add if n + v > 999 set n = n + v fail "over" on add set n = n + v } }""",
            name="add.rules")
    c.send(query=q + "&types=add")
    t = c.now_ns()
    c.send(*[{"event": "add", "k": k, "v": 1, "time": t + i, "source": f"s{i % 50}"}
             for k, n in (("over", 1000), ("at", 999)) for i in range(n)], query=q)
    time.sleep(5)
    got = kinds(c, "total", "over"), kinds(c, "total", "at")
    check("P24 P191", "a thousand racing additions", got == (["violation"], []), got)


def bridges(c):
    a, b = pair(c, "g")
    x, _ = pair(c, "h")

    def relay(name, life, number, *events, more=""):
        return c.post(*events, node=random.randrange(3), query=f"source={name}&incarnation={life}"
                      f"&sequence={number}&types=ga,gb&error_ms=0{more}")

    for name in "one", "two":
        relay(name, 1, 0, more=f"&promise={c.now_ns()}")
    t = c.now_ns() + 50 * MS
    relay("one", 1, 0, a("edge", time=t), a("past", time=t), more=f"&promise={t}&close=pause")
    relay("two", 1, 0, more="&close=true")
    c.send(x("free"))
    time.sleep(4)
    check("P391 P398", "rules wait", not c.verdicts("g_follows"), c.verdicts("g_follows"))
    check("P34 P394", "others do not", kinds(c, "h_follows", "free") == ["violation"])
    r = relay("one", 2, 0, b("edge", time=t + 2000 * MS), b("past", time=t + 2000 * MS + 1),
              more=f"&promise={c.now_ns()}")
    time.sleep(2)
    got = list(map(brief, c.verdicts("g_follows")))
    check("P15 P391", "backlog", len(got) == 1 and kinds(c, "g_follows", "past") == ["violation"],
          (r, got))
    t = c.now_ns()
    relay("one", 2, 2, a("alone", time=t), more=f"&promise={t}&close=pause")
    until(lambda: kinds(c, "g_follows", "alone"), 20)
    check("P102 P393", "a gap", kinds(c, "g_follows", "alone") == ["suspect"])
    check("P109 P535", "listed", '"one"' in json.dumps(c.ok("GET", "/v1/gaps"))
          and '"one"' in json.dumps(c.ok("GET", "/v1/sources")) and "blind" in c.must("status"))
    relay("one", 3, 0, more=f"&promise={c.now_ns()}")
    relay("one", 3, 0, more="&close=true")
    check("P36 P390", "released", until(lambda: "violation" in kinds(c, "g_follows", "alone"), 10))
    a, b = pair(c, "s")
    start = time.time()
    c.post(query=f"source=slow&incarnation=1&sequence=0&types=sb&promise={c.now_ns() - 3600e9:.0f}")
    c.send(a("x"))
    while time.time() < start + 25 and not kinds(c, "s_follows", "x"):
        c.post(query="source=slow&incarnation=1&sequence=0&types=sb&promise="
               f"{c.now_ns() - 3600 * 10**9}")
        time.sleep(.25)
    check("P200 P304", "an hour behind", kinds(c, "s_follows", "x") == ["suspect"],
          kinds(c, "s_follows", "x"))
    c.post(query="source=slow&incarnation=1&sequence=0&types=sb&close=true")


def reading(c):
    c.team("red")
    c.apply('event q(k: key) rule bad per k { state start { on q fail "Über Bad" } }', who="red")
    c.apply('rule bad per k { state start { on q fail "plain" } }', name="q.rules")
    for n in range(12):
        c.send(*[{"event": "q", "k": f"H{n * 300 + i}"} for i in range(300)], node=n % 3)
    until(lambda: len(c.verdicts("bad")) == 3600, 20)
    time.sleep(2)
    whole = c.verdicts()
    times = sorted({v["time"] for v in whole if v["rule"] == "bad"}, key=ns_of)
    lo, hi = times[len(times) // 3], times[len(times) * 2 // 3]
    filters = {
        "rule=bad": lambda v: v["rule"] == "bad",
        "team=red": lambda v: v["rule"].startswith("red."),
        f"since={lo}&until={hi}": lambda v: ns_of(lo) <= ns_of(v["time"]) <= ns_of(hi),
        f"since={lo}&until={lo}&rule=red.bad": lambda v: (v["time"], v["rule"]) == (lo, "red.bad"),
    }
    for query, keep in filters.items():
        want = sorted(v["id"] for v in whole if keep(v))
        got, cursor, end = [], 0, 1
        while cursor < end:
            _, data, head = c.exchange("GET", f"/v1/verdicts?from={cursor}&{query}",
                                       node=random.randrange(3))
            got += [json.loads(line)["id"] for line in data.splitlines()]
            cursor, end = int(head["Slicewatch-Next"]), int(head["Slicewatch-End"])
        check("P530 P531", query, sorted(got) == want, (len(got), len(want)))
        options = [w for part in query.split("&") for w in ("--" + part).split("=")]
        got = [json.loads(v)["id"] for v in c.must("alerts", "--json", *options).splitlines()]
        check("P249", query, sorted(got) == want, (len(got), len(want)))
    filters.update({
        "verdict=violation": lambda v: v["verdict"] == "violation",
        "verdict=suspect,withdrawal": lambda v: v.get("suspect") or v.get("withdraws"),
        "text=" + quote("üBER b"): lambda v: v["rule"] == "red.bad",
        "text=h359": lambda v: "H359" in v["binding"].get("k", ""),
        f"later_than={hi}": lambda v: ns_of(v["time"]) > ns_of(hi),
    })
    for query, keep in filters.items():
        got, more = [], ""
        while more is not None:
            r = c.ok("GET", f"/v1/verdicts/search?limit=437&{query}{more}",
                     node=random.randrange(3))
            got += [f["verdict"]["id"] for f in r["found"]]
            more = f"&before={r['before']}" if "before" in r else None
        want = sorted(v["id"] for v in whole if keep(v))
        check("P126 P534", query, sorted(got) == want, (len(got), len(want)))
    check("P530", "past the end", c.call("GET", f"/v1/verdicts?from={end + 1000}")[0] == 400)
    r = c.call("POST", "/v1/gaps/dismiss", {"gap": "0123456789abcdef"})
    check("P535", "unknown gap", r[0] == 400, r)
    for node in 1, 2:
        c.nodes[node].send_signal(signal.SIGSTOP)
    try:
        time.sleep(4)
        r = c.exchange("GET", f"/v1/verdicts?from={end}")
        check("P528 P533", "alone", r[0] == 503 and r[2]["Retry-After"]
              and r[2]["Slicewatch-Nodes"], (r, dict(r[2])))
        got = [c.call("GET", p, who=None)[0] for p in ("/healthz", "/readyz")]
        check("P62 P517", "alone", got == [200, 503], got)
        got = [c.call("GET", p)[0] for p in ("/v1/status", "/metrics", "/v1/backup")]
        check("P496", "alone", got == [200, 200, 503], got)
        check("P2", "alone", c.post({"event": "q", "k": "x"})[0] == 503)
    finally:
        for node in 1, 2:
            c.nodes[node].send_signal(signal.SIGCONT)
    c.settle()


def restart(c):
    a, b = pair(c, "k")
    c.send(query="max_delay_ms=6000&types=ka,kb")
    for node in range(3):
        c.kill(node)
    for node in range(3):
        c.start_node(node)
    c.settle()
    c.join(3)
    time.sleep(20)
    c.settle()
    got = [c.post(a(f"k{i}", time=c.now_ns() - 4500 * MS), query=f"max_delay_ms=100&source=n{i}",
                  node=i % 4)[0] for i in range(12)]
    check("P372", "a delay outlives an outage and a join", set(got) == {200}, got)
    line = json.dumps({"event": "nobody"}).encode()
    got = [c.call("POST", "/v1/events?max_delay_ms=100&types=ka", line.ljust(n), who="emit")[0]
           for n in (2**22, 2**22 + 1)]
    check("P368", "4 MiB", got == [200, 413], got)


with cluster("--source-wait", "10s") as running:
    each([counts, delays, races, bridges, reading, restart], running)
finish()
