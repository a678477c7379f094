#!/usr/bin/env python3
"""Promises about tokens, teams, rule changes, notifications and metrics, on secured nodes."""

import base64
import hashlib
import hmac
import http.server
import json
import re
import socket
import ssl
import subprocess
import threading
import time
from pathlib import Path

from probes import check, each, finish
from rig import PORT, Alertmanager, brief, cluster, ns_of, until


class Receiver:
    """A webhook whose `answer` gives a status and headers for each body."""

    def __init__(self, answer=lambda body: (204, {})):
        self.answer, self.calls = answer, []
        outer = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                body = self.rfile.read(int(self.headers["Content-Length"]))
                status, headers = outer.answer(body)
                outer.calls.append((time.time(), status, self.headers, body))
                self.send_response(status)
                for pair in headers.items():
                    self.send_header(*pair)
                self.send_header("Content-Length", "0")
                self.end_headers()

            def log_message(self, *_):
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{server.server_port}/hidden-path"
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def bodies(self, topic=None):
        taken = [json.loads(body) for _, status, _, body in self.calls if status == 204]
        return [body for body in taken if topic in (None, body["topic"])]

    def keys(self, topic="violations"):
        return {v["binding"].get("k") for b in self.bodies(topic) for g in b["groups"]
                for v in g["verdicts"]}


def roles(c):
    c.team("t")
    rows = re.findall(r"^\| (`(?:GET|POST|PUT) .*?) \| (\w+) \|",
                      Path("docs/http.md").read_text(), re.M)
    may = {None: {"none"}, "emit": {"none", "emit"}, "read": {"none", "read"},
           "t": {"none", "read", "team"}}
    wrong = []
    for routes, role in rows:
        for method, path in re.findall(r"`(\w+) (\S+)`", routes):
            for who, allowed in may.items():
                status, body = c.call(method, path, None if method == "GET" else b"", who=who)
                if (status in (401, 403)) == (role in allowed) or status in (0, 500):
                    wrong.append((method, path, who, status))
                if status >= 400 and "error" not in body:
                    wrong.append((path, body))
    check("P83 P239 P490 P528", f"{len(rows)} rows of routes", not wrong, wrong)
    old = ssl.create_default_context(cafile=c.secrets / "cluster.pem")
    old.maximum_version = ssl.TLSVersion.TLSv1_2
    try:
        old.wrap_socket(socket.create_connection(("127.0.0.1", PORT)), server_hostname="localhost")
        check("P151", "TLS 1.2", False)
    except OSError:
        check("P151", "TLS 1.2", True)

    def curl(*more):
        return subprocess.run(["curl", "-so/dev/null", "-w%{http_code}", "--cacert",
                               c.secrets / "cluster.pem", f"https://localhost:{PORT}/healthz",
                               *more], capture_output=True, text=True).stdout

    got = curl(), curl("-HOrigin: https://other.example"), curl("-HX: " + "x" * 17000)
    check("P152 P497 P500", "curl", got == ("200", "403", "400"), got)
    modes = [p for p in (c.folder / "node-0", c.credentials("node")) if p.stat().st_mode & 0o77]
    check("P85", "modes", not modes, modes)


def teams(c):
    c.team("a", rules=2)
    c.team("b")
    rule = 'rule r per k { state start { on ta if v > 5 fail "big" } }\n'
    event = 'event ta from "T A"(k: key, v: int)\n'
    c.apply(event + rule, who="a")
    c.apply(rule, who="b")
    c.send({"event": "T A", "k": "x", "v": 9})
    check("P472", "one name", until(lambda: c.verdicts("a.r") and c.verdicts("b.r"), 10))
    before = c.ok("GET", "/v1/rules")
    for promise, text, who in [
        ("P478", event + rule, "b"), ("P478", 'event tb from "T A"(k: key)' + rule, "b"),
        ("P479", event.replace("int", "decimal") + rule, "a"), ("P43", event + rule + "}", "a"),
        ("P479", event.replace("T A", "T B") + rule, "a"),
        ("P483", event + "".join(rule.replace("r per", n + " per") for n in "rst"), "a"),
    ]:
        done = c.try_apply(text, who=who)
        check(promise, "refused", done.returncode == 2, done)
    for args in (["rules", "mute", "a.r", "--for", "1h"], ["rules", "suspend", "a.r"],
                 ["rules", "remove", "@a/main.rules"], ["teams", "remove", "a"],
                 ["rules", "remove", "main.rules", "--team", "a"]):
        check("P473", " ".join(args), c.cli(*args, who="b").returncode)
    check("P482", "a team with files", c.cli("teams", "remove", "b").returncode)
    c.apply(rule.replace("r per", "z per"), "--prune", "--dry-run", who="b", name="z.rules")
    check("P43 P111", "no change", c.ok("GET", "/v1/rules") == before)
    c.apply(rule.replace("r per", "z per"), "--prune", who="b", name="z.rules")
    c.apply(event + rule.replace("5", "6"), who="a")
    r = c.call("PUT", "/v1/rules", {"files": {"n.rules": ""}, "if_change": before["change"]},
               who="b")
    check("P529", "an old request", r[0] == 400, r)
    c.must("rules", "rollback", before["change"], who="b")
    want = {**before["files"], "@a/main.rules": event + rule.replace("5", "6")}
    check("P217 P476", "rollback", c.ok("GET", "/v1/rules")["files"] == want)
    check("P481", "history", re.search(r"b \([0-9a-f]{16}\)", c.must("rules", "history", who="b")))
    check("P220 P489", "31 days", c.cli("rules", "mute", "r", "--for", "31d", who="a").returncode)
    got = [c.call("POST", "/v1/rules/mute", {"rule": "r", "key": {"k": str(n)}, "for_ms": 10**6},
                  who="a")[0] for n in range(101)]
    check("P220 P489", "100 mutes", got[:100] == [200] * 100 and got[100] >= 400, got)


def edits(c):
    text = """event ea(k: key, v: int) event eb(k: key)
        rule e per k { owner "me" severity page runbook "https://r" show v
        expect ea followed by eb within 10s }"""
    c.apply(text, name="e.rules")
    t = ns_of(c.send({"event": "ea", "k": "x", "v": 7})["time"])
    out = c.apply(text.replace("10s", "25s").replace('"me"', '"you"'), name="e.rules")
    check("P108 P184", "inspect", "7" in c.must("inspect", "e", "k=x", "--json"))
    done = c.try_apply(text.replace("rule e", "rule f"), name="e.rules")
    check("P211", "another file of that name", done.returncode == 2, done)
    c.kill(0)
    c.start_node(0)
    c.settle()
    got = until(lambda: c.verdicts("e"), 40)
    check("P208", "lengthened", [ns_of(v["time"]) - t for v in got] == [25 * 10**9], (out, got))
    check("P183 P184 P186", "evidence", got[0]["evidence"][-1]["variables"] == {"v": "7"}
          and (got[0]["owner"], got[0]["severity"]) == ("you", "page"), got)
    c.file("e.rules", text.replace("10s", "25s"))
    test = c.file("e.tests", c.must("rules", "export", got[0]["id"]))
    done = c.cli("rules", "test", c.folder / "e.rules", test)
    check("P252", "export", done.returncode == 0, done)


def notifications(c):
    c.apply("""event na(k: key) event nb(k: key) event nc(k: key)
        rule n per k { owner "n" state start { on na fail "bad" } }
        rule m per k { owner "m" expect nb followed by nc within 1s }""", name="n.rules")
    for node in range(3):
        c.ok("GET", "/metrics", node=node)
    time.sleep(3)
    c.send({"event": "na", "k": "before"})
    until(lambda: c.verdicts("n"), 10)
    hooks = {"good": Receiver(), "denied": Receiver(lambda b: (403, {})),
             "refusing": Receiver(lambda b: (400, {})),
             "busy": Receiver(lambda b: (429, {"Retry-After": "20"})),
             "picky": Receiver(lambda b: (400 if b"poison" in b and b'"undelivered"' not in b
                                          else 204, {}))}
    secrets = {name: re.search(r"whsec_(\S+)", c.must(
        "destinations", "add", name, "--webhook", hook.url, "--owner", "n"))[1]
        for name, hook in hooks.items()}
    others = {name: Receiver() for name in ("all", "only", "inconclusive", "troubles")}
    for name, more in (("all", []), ("only", ["--violations-only"]),
                       ("inconclusive", ["--topic=inconclusive"]),
                       ("troubles", ["--topic=troubles"])):
        c.must("destinations", "add", name, "--webhook", others[name].url, *more)
    manager = Alertmanager(c)
    c.must("destinations", "add", "am", "--alertmanager", manager.url)
    c.send({"event": "na", "k": "poison"}, {"event": "nb", "k": "s"},
           {"event": "nc", "k": "s", "lost": True})
    t = ns_of(c.send({"event": "nb", "k": "w"})["time"])
    for n in range(70):
        c.send({"event": "na", "k": f"k{n}"})
        if n == 6:
            c.post({"event": "nc", "k": "w", "time": t + 5 * 10**8}, query="max_delay_ms=1")
        time.sleep(1)
    times = [call[0] for call in hooks["busy"].calls]
    check("P505", "Retry-After", min(b - a for a, b in zip(times, times[1:])) > 19.9, times)
    shown = c.must("status") + c.must("destinations", "list") + "".join(map(c.log, range(3)))
    check("P498", "no secret", not any(s in shown for s in ["hidden-path", *secrets.values()]))
    check("P124 P510", "troubles", "denied" in json.dumps(others["troubles"].bodies()))
    for name in "denied", "refusing", "busy":
        hooks[name].answer = lambda body: (204, {})
    want = {f"k{n}" for n in range(70)} | {"poison"}
    for name, hook in hooks.items():
        wanted = want - {"poison"} if name == "picky" else want
        check("P54 P503 P506 P507", name, until(lambda: hook.keys() == wanted, 90),
              hook.keys() ^ wanted)
    check("P508", "told", until(lambda: hooks["picky"].bodies("undelivered"), 90))
    for name, hook in hooks.items():
        check("P122 P511", name, all(head["Webhook-Signature"] == "v1," + base64.b64encode(
            hmac.digest(base64.b64decode(secrets[name]), f"{head['Webhook-Id']}."
                        f"{head['Webhook-Timestamp']}.".encode() + body, hashlib.sha256)).decode()
            for _, _, head, body in hook.calls) and len({call[3] for call in hook.calls})
            == len({call[2]["Webhook-Id"] for call in hook.calls}))
    got = {name: {b["topic"] for b in hook.bodies()} for name, hook in others.items()}
    check("P502", "topics", got == {
        "all": {"violations", "suspects", "withdrawals"}, "only": {"violations", "withdrawals"},
        "inconclusive": {"inconclusive"}, "troubles": {"troubles"}}, got)
    for n in range(4):
        c.send(*[{"event": "na", "k": f"storm{n}-{i}"} for i in range(5000)])
    time.sleep(25)
    total = sum(g["count"] for b in hooks["good"].bodies() for g in b["groups"])
    check("P55 P504", "a storm adds up", total == 20071 == len(c.verdicts("n")) - 1, total)
    firing = manager.firing()
    total = sum(int(a["annotations"].get("count", 1)) for a in firing
                if a["labels"]["alertname"] == "n")
    check("P123 P512 P513", "Alertmanager adds up", total == 20071, total)
    check("P123 P514", "withdrawn", not [a for a in firing if a["labels"]["alertname"] == "m"])
    pages = [c.ok("GET", "/metrics", node=n) for n in range(3)]
    got = re.findall(r'verdicts_total(?=.*rule="n").*"violation".* (\S+)', "".join(pages))
    check("P519", "counts", max(map(float, got)) == 20072, got)
    names = re.findall(r"`(slicewatch_\w+)`", Path("docs/monitoring.md").read_text())
    lacking = [name for name in names if f"# HELP {name} " not in "".join(pages)]
    done = subprocess.run(["promtool", "check", "metrics"], input=pages[0], text=True,
                          capture_output=True)
    check("P155 P518", "metrics", not (lacking or done.returncode or "storm0" in pages[0]),
          (lacking, done.stderr))


def quotas(c):
    c.team("q", instances=1000)
    c.apply("""event qa(k: key, g: key) rule many per k { expect qa at most once in any 1h }
        rule few per g { expect qa at most 9999 times in any 1h }""", who="q")
    c.apply("rule free per k { expect qa at most once in any 1h }", name="free.rules")
    c.send(*[{"event": "qa", "k": f"k{i}", "g": f"g{i % 9}"} for i in range(1500)])
    start = time.time()
    got = until(lambda: c.verdicts("q.many"), 100, 2)
    check("P484", "suspended", got and time.time() - start > 59, (time.time() - start, got))
    c.send({"event": "qa", "k": "k1", "g": "g"})
    time.sleep(4)
    got = [brief(v) for v in c.verdicts() if v["rule"] in ("q.few", "free")]
    check("P484", "only that rule", len(got) == 1 and got[0].startswith("violation free"), got)


with cluster() as running:
    each([roles, teams, edits, notifications, quotas], running)
finish()
