"""Upgrades from the built checkout in $RELEASED under load, goes back, upgrades again, and
finalizes with a fault in the middle. Every verdict is compared with a model of what was sent.

The case is the fault: leader (killed, the default), pause (of the leader), all (killed), or
kept, which is leader and also asks for a whole backtest. `control` restarts nothing.
"""

import collections
import http.server
import json
import signal
import threading
import time

from lab import CASE, CONTROL, NEW, OLD, need, run, say, until

RULES = """
event hold(hold: key, account: key, amount: int)
event capture(hold: key, amount: int) with amount as held from last hold by hold within 1m
event ask(q: key)
event answer(q: key)
event order(o: key)
event ship(o: key)
rule settled per hold { expect hold followed by capture within 8s else fail "late" }
rule over per hold { state start { on capture if amount > held fail f"{held}" } }
rule recent per account {
  window sent = sum(hold.amount) in any 20s
  state start { on hold if amount == 7 fail f"{sent}" }
}
rule total per account {
  window seen = count(hold) in any 1d
  state start { on hold if amount == 3 fail f"{seen}" }
}
rule answered per q { expect ask followed by answer within 2s else fail "late" }
rule shipped per o { expect order followed by ship within 2s else fail "late" }
"""
CARDS = """
rule big per account { state start { on hold if amount > 9 fail f"{amount}" } }
rule off per account { state start { on hold fail "suspended" } }
"""
TICK = 100_000_000


class Bridge(threading.Thread):
    """Posts numbered events with exact times and promises, and notes what must come of them."""

    def __init__(self, lab, name, ahead):
        super().__init__(daemon=True)
        self.lab, self.name, self.ahead = lab, name, ahead
        self.types = "hold,capture,ask,answer,order"
        self.sequence, self.node, self.running = 0, ord(name[0]) % 3, True
        self.expected, self.dropped, self.wrong = [], set(), []

    def now(self):
        return time.time_ns() + self.ahead

    def post(self, events, promise, more=""):
        path = (
            f"/v1/events?source={self.name}&incarnation=1&sequence={self.sequence}"
            f"&error_ms=0&types={self.types}&promise={promise}{more}"
        )
        body = "\n".join(map(json.dumps, events))
        while True:
            code, text, _ = self.lab.call(self.node, "POST", path, body, 2, "emit")
            if code not in (0, 429, 503):
                break
            self.node = (self.node + 1) % 3
            time.sleep(0.1)
        if code != 200:
            self.wrong.append(f"a post of {self.name} got {code} {text[:200]}")
        self.sequence += len(events)

    def tick(self, n, opens):
        key, account, amount = f"{self.name}-{n}", f"{self.name}{n % 3}", n % 11
        fails = self.expected.append
        if opens:
            yield {"event": "hold", "hold": key, "account": account, "amount": amount}
            self.last = n
            if n % 10 == 0:
                fails(("settled", key, "late"))
            if amount == 7:
                recent = sum(m % 11 for m in range(n, max(-1, n - 201), -3))
                fails(("recent", account, str(recent)))
            if amount == 3:
                fails(("total", account, str(n // 3 + 1)))
            if amount == 10:
                fails(("cards.big", account, "10"))
            if n % 20 == 5:
                self.dropped.add(key)
            yield {"event": "ask", "q": key, **({"lost": True} if n % 20 == 5 else {})}
            if n % 10 == 5:  # A dropped ask did happen, and nothing answers it either.
                fails(("answered", key, "late"))
            else:
                yield {"event": "answer", "q": key}
            if n % 20 == 0:
                yield {"event": "order", "o": key}
                fails(("shipped", key, "late"))
        m = n - 70
        if 0 <= m <= self.last and m % 10:
            yield {"event": "capture", "hold": f"{self.name}-{m}", "amount": m % 11 + (m % 7 == 0)}
            if m % 7 == 0:
                fails(("over", f"{self.name}-{m}", str(m % 11)))

    def run(self):
        self.post([], self.now())
        base, n, self.last = self.now() + 5 * TICK, 0, 0
        while n < self.last + 90:
            time.sleep(0.1)
            events = []
            while base + (n + 1) * TICK < self.now():
                events += [
                    {**event, "time": base + n * TICK + i * 1000}
                    for i, event in enumerate(self.tick(n, self.running))
                ]
                n += 1
            if n:
                self.post(events, base + n * TICK - 1)
        self.post([], base + n * TICK, "&close=true")


def pager(paged):
    class Hook(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            paged.extend(v for group in body.get("groups", []) for v in group.get("verdicts", []))
            self.send_response(204)
            self.end_headers()

        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Hook)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def key_of(verdict):
    return "".join(verdict.get("binding", {}).values())


def violations(verdicts):
    return collections.Counter(
        (v["rule"], key_of(v), v["message"]) for v in verdicts if v["verdict"] == "violation"
    )


def differences(who, got, expected):
    return [
        f"{who}: {sum(odd.values())} {kind} violations, such as {list(odd)[:4]}"
        for kind, odd in (("false", got - expected), ("missing", expected - got))
        if odd
    ]


def lines(text):
    return [json.loads(line) for line in text.splitlines() if line[:1] + line[-1:] == "{}"]


def roll(lab, build, *nodes):
    for node in nodes:
        lab.must("node", "can-stop", until(lambda: lab.member(node), 20)["id"], "--wait")
        lab.stop(node)
        lab.start(node, build)
        need(until(lambda: lab.call(node, "GET", "/readyz")[0] == 200, 60), lab.log(node)[-900:])
        time.sleep(2)
        say("node", node, "runs the", "new" if build == NEW else "old", "release")


def finalize_with_fault(lab):
    leader = next(node for node in lab.nodes if lab.member(node)["id"] == lab.status()["leader"])
    order = ((leader + 1) % 3, "POST", "/v1/upgrade/finalize", {})
    threading.Thread(target=lambda: say("finalize:", lab.call(*order)[:2]), daemon=True).start()
    time.sleep(0.05)
    if CASE == "pause":
        lab.nodes[leader].send_signal(signal.SIGSTOP)
        time.sleep(6)
        lab.nodes[leader].send_signal(signal.SIGCONT)
    else:
        victims = list(lab.nodes) if CASE == "all" else [leader]
        lab.stop(*victims, how=signal.SIGKILL)
        for node in victims:
            lab.start(node, NEW)
    return until(lambda: lab.cli("upgrade", "finalize")[0] == 0, 60, 2)


def upgrade(lab):
    level = lab.status()["level"]
    roll(lab, NEW, 0, 1, 2)
    roll(lab, OLD, 2)
    if lab.cli("upgrade", "finalize")[0] == 0 or lab.status()["level"] != level:
        yield "finalize was not refused beside an old node"
    roll(lab, OLD, 1, 0)
    roll(lab, NEW, 1, 2, 0)
    if not finalize_with_fault(lab):
        yield "finalize did not succeed"
    if not until(lambda: all(lab.status(n).get("level", 0) > level for n in lab.nodes), 30):
        yield "the level did not rise on every node"
    lab.must("node", "can-stop", lab.member(1)["id"], "--wait")
    lab.stop(1)
    for node, options in (1, []), (3, ["--join", lab.address(0)]):
        old = lab.start(node, OLD, *options)
        if until(old.poll, 20) != 2:
            yield f"old node {node} did not exit with 2: {old.poll()} {lab.log(node)[-300:]}"
        lab.stop(node)
    lab.start(1, NEW)


def settings(lab):
    return (
        lab.get("/v1/rules").get("files"),
        lab.must("rules", "history"),
        lab.call(0, "GET", "/v1/status", token="read")[0],
    )


def test(lab):
    need((OLD / "slicewatch").exists(), "set RELEASED to a built checkout of the last release")
    lab.found([OLD] * 3)
    paged = []
    lab.must("retention", "--keep-events", "1h", build=OLD)
    lab.must("teams", "set", "cards", build=OLD)
    lab.apply(RULES, "--fresh", build=OLD)
    lab.apply(CARDS, "--fresh", "--team", "cards", build=OLD)
    for words in (
        ["destinations", "add", "pager", "--webhook", pager(paged)],
        ["rules", "mute", "big", "--key", "account=a0", "--for", "1h"],
        ["rules", "suspend", "off"],
    ):
        lab.must(*words, "--team", "cards", build=OLD)
    lab.must("credentials", "revoke", lab.secrets / "read.credentials", build=OLD)
    for name, build in ("old follower", OLD), ("new follower", NEW):
        lab.spawn(
            name, build / "slicewatch", "alerts", "--follow", "--json", "--cluster", lab.address()
        )
    before = settings(lab)
    ahead = int(lab.get("/v1/time")["time_ns"]) - time.time_ns()
    # This source falls silent, so that a gap is open and holds violations back throughout.
    silent, *bridges = [Bridge(lab, name, ahead) for name in "sabcd"]
    silent.types = "ship"
    silent.post([], silent.now())
    for bridge in bridges:
        bridge.start()
    time.sleep(50 if CONTROL else 5)
    wrong = [] if CONTROL else list(upgrade(lab))
    if any(rule == "shipped" for rule, _, _ in violations(lab.verdicts(0))):
        wrong.append("a violation was reported under an open gap")
    if "silent" not in lab.cli("sources")[1] or "open" not in lab.must("gaps", "list"):
        wrong.append("the silent source or its gap is not listed")
    silent.post([], silent.now(), "&close=true")
    for bridge in bridges:
        bridge.running = False
    if not until(lambda: not any(bridge.is_alive() for bridge in bridges), 40):
        return wrong + [f"posts are not accepted: {lab.status()['waits']}"]
    expected = collections.Counter(each for bridge in bridges for each in bridge.expected)
    until(lambda: violations(lab.verdicts(0)) == expected, 20)
    time.sleep(3)
    stored = lab.verdicts(0)
    say(sum(b.sequence for b in bridges), "events,", sum(expected.values()), "true violations")
    wrong += [each for bridge in (silent, *bridges) for each in bridge.wrong[:2]]
    wrong += differences("the log", violations(stored), expected)
    wrong += [
        f"node {n} lists other verdicts" for n in (1, 2) if lab.verdicts(n)[: len(stored)] != stored
    ]
    for name in "old follower", "new follower":
        wrong += differences(name, violations(lines(lab.log(name))), expected)
    unmuted = [v for v in stored if v["rule"] == "cards.big" and key_of(v) != "a0"]
    wrong += differences(
        "the pager", violations({v["id"]: v for v in paged}.values()), violations(unmuted)
    )
    doubts = [v for v in stored if v["verdict"] != "violation"]
    dropped = {key for bridge in bridges for key in bridge.dropped}
    if odd := dropped ^ {key_of(v) for v in doubts if v["rule"] == "answered" and key_of(v)}:
        wrong.append(f"dropped keys and doubted keys differ in {sorted(odd)[:5]}")
    if odd := [
        v
        for v in doubts
        if v.get("withdraws") or v["rule"] not in ("answered", "shipped", "cards.off")
    ]:
        wrong.append(f"{len(odd)} needless doubts, such as {str(odd[0])[:600]}")
    if len({v["id"] for v in stored}) != len(stored):
        wrong.append("an ID is stored twice")
    if settings(lab) != before:
        wrong.append(f"settings went from {before} to {settings(lab)}")
    for node in lab.nodes:
        wrong += [
            line
            for line in lab.call(node, "GET", "/metrics")[1].splitlines()
            if "digest_mismatches" in line and line[0] != "#" and float(line.split()[-1])
        ]
    if not until(lambda: [w.get("rules") for w in lab.status()["waits"]] == [["cards.off"]], 30):
        wrong.append(f"status should list only the suspension: {lab.status()['waits']}")
    code, text = lab.cli("rules", "backtest", "--since", "1h", "--fresh", "--json", quiet=True)
    # After a hole a window's sum is shown as "?". That very step must then be a true violation.
    true = {(v["rule"], key_of(v), v["time"]): v for v in stored if v["verdict"] == "violation"}
    replayed = violations(
        true.get((v["rule"], key_of(v), v["time"]), v) if code == 3 and v["message"] == "?" else v
        for v in lines(text)
        if v["rule"] != "cards.off" and v["verdict"] == "violation"
    )
    say("the backtest exits with", code, "and finds", sum(replayed.values()))
    whole = CASE == "kept" or code != 3
    return wrong + differences("the backtest", replayed, expected if whole else expected & replayed)


if __name__ == "__main__":
    run(test)
