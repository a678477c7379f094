#!/usr/bin/env python3
"""Every client, posts, `send` and a webhook on a secured cluster, under faults of nodes and clocks.

The case lists kinds of fault, with commas between: nodes, all, agents, wall, suspend. $SEED draws
them. Meanwhile the clients' token is replaced and revoked again and again.
`control` has none. It needs `cc`, `nft`, `node` and `go`.
"""

import collections
import http.server
import itertools
import json
import mmap
import os
import random
import signal
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path

from rig import CASE, CONTROL, PORT, eventually, run, standing

FEEDS = ("", "p", "s")  # Emitters, timed posts and `send` each have their own types.
RULES = "event tick(k: key, n: int) event audit(k: key)\n" + "".join(
    f"""event {x}open(k: key) event {x}shut(k: key)
    rule {x}timely per k {{ expect {x}open followed by {x}shut within 1s }}
    rule {x}ordered per k {{ state start {{ on {x}open -> opened on {x}shut fail "early" }}
      state opened {{ on {x}shut -> done after 1h -> done }} }}
    """ for x in FEEDS) + """
rule counts per k { var last: int = 0 state start {
  on tick if n == last + 1 set last = n
  on tick fail f"{n} follows {last}"
  on audit fail f"{last}" } }
"""
# Each program answers a line "TYPE KEY NUMBER TAG" with its own tag.
PYTHON = """
import os, sys
from slicewatch import Emitter
e = Emitter(sys.argv[1], ["tick", "audit", "open", "shut"],
            cluster=os.environ["SLICEWATCH_CLUSTER"] if "direct" in sys.argv[1] else None)
print(e.wait_until_watched(60))
for t, k, n, tag in map(str.split, sys.stdin):
    print(e.emit(t, {"k": k, "n": int(n)}, after=tag), e.tag())
"""
NODE = """
const name = process.argv[1], { Emitter } = require(process.env.CLIENT_JS);
const e = new Emitter(name, { events: ['tick', 'audit', 'open', 'shut'],
  cluster: name.includes('direct') ? process.env.SLICEWATCH_CLUSTER : undefined });
e.waitUntilWatched(60000).then(console.log);
require('readline').createInterface({ input: process.stdin }).on('line', (line) => {
  const [t, k, n, after] = line.split(' ');
  console.log(e.emit(t, { k, n: Number(n) }, { after }), e.tag());
});
"""
GO = """package main
import ("context"; "fmt"; "os"; s "slicewatch")
func main() {
  e, _ := s.New(os.Args[1], []string{"tick", "audit", "open", "shut"}, s.Options{})
  fmt.Println(e.WaitUntilWatched(context.Background()) == nil)
  for { var t, k, tag string; var n int64
    if _, err := fmt.Scan(&t, &k, &n, &tag); err != nil { return }
    fmt.Println(e.Emit(t, s.String("k", k), s.Int("n", n), s.After(tag)), e.Tag()) }
}
"""
JAVA = """import io.slicewatch.emitter.*;
void main(String[] a) {
  Map<String, EventType> types = new HashMap<>();
  var builder = Emitter.builder(a[0]).connectWait(Duration.ofSeconds(60));
  for (String t : List.of("tick", "audit", "open", "shut")) {
    types.put(t, EventType.named(t).key("k").integer("n"));
    builder.declare(types.get(t));
  }
  Emitter e = builder.connect();
  IO.println(e.isWatched());
  for (Scanner in = new Scanner(System.in); in.hasNext(); ) {
    var event = e.event(types.get(in.next())).set("k", in.next()).set("n", in.nextLong());
    IO.println(event.after(in.next()).emit().name().equals("BUFFERED") + " " + e.tagAsText());
  }
}
"""
SECONDS = int(os.environ.get("LASTS", 100))


class Host:
    def __init__(self, rig, name, drift_ppm):
        path = rig.folder / f"clocks-{name}"
        path.write_bytes(struct.pack("4q", 0, 0, drift_ppm, time.monotonic_ns()))
        with open(path, "r+b") as file:
            self.clocks = memoryview(mmap.mmap(file.fileno(), 0)).cast("q")
        self.env = dict(LD_PRELOAD=str(rig.folder / "clocks.so"), CLOCKS=str(path),
                        SLICEWATCH_SPOOL_DIR=str(rig.shm / name))
        self.apps, self.agent = [], None


class App:
    def __init__(self, rig, host, name, *words):
        self.name, self.lock, self.ticks = name, threading.Lock(), 0
        self.process = subprocess.Popen(
            [*words, name], env=dict(rig.env, **host.env), text=True, start_new_session=True,
            stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        rig.processes.append(self.process)
        host.apps.append(self.process)

    def emit(self, event, key, number=0, tag="-"):
        """Gives the moments before and after it, and a tag."""
        with self.lock:
            before = time.monotonic()
            print(event, key, number, tag, file=self.process.stdin, flush=True)
            is_taken, tag = self.process.stdout.readline().split()
            assert is_taken.lower() == "true", f"{self.name} dropped {event} {key}"
            return before, time.monotonic(), tag


def test(rig):
    draw = random.Random(int(os.environ.get("SEED", 1)))
    kinds = [] if CONTROL else (CASE or "nodes,wall").split(",")
    subprocess.run(["cc", "-shared", "-fPIC", "-O1", "-o", rig.folder / "clocks.so",
                    Path(__file__).with_name("clocks.c")], check=True)
    (rig.folder / "main.go").write_text(GO)
    (rig.folder / "App.java").write_text(JAVA)
    (rig.folder / "go.mod").write_text(
        "module app\ngo 1.21\nrequire slicewatch v0.0.0\n"
        f"replace slicewatch => {Path.cwd()}/clients/go\n")
    subprocess.run(["go", "build", "-buildvcs=false"], cwd=rig.folder, check=True)
    machines = [Host(rig, f"n{i}", 0) for i in range(3)]
    steady, drifting = hosts = Host(rig, "a", 0), Host(rig, "b", 400 * ("wall" in kinds))
    rig.secure()

    def node(i):
        rig.nodes[i] = rig.start(
            "./slicewatch", "node", "--data", rig.folder / f"node-{i}", "--port", PORT + i,
            "--memory=800m", "--cores=2", "--bootstrap", rig.cluster, "--credentials",
            rig.secrets / "node.credentials", group=6000 + i, **machines[i].env)

    for i in range(3):
        node(i)
    assert eventually(lambda: all(map(rig.is_ready, range(3))), 120)
    rig.apply(RULES)
    token, tokens = rig.folder / "emit.credentials", []

    def replace_token():
        """Replaces the clients' file, and then revokes the old token, as security.md says."""
        new = rig.folder / f"token-{len(tokens)}"
        rig.command("credentials", "issue", "emit", new, "--key", rig.secrets / "node.credentials",
                    "--types", "tick,audit,open,shut")
        (rig.folder / "link").symlink_to(new)
        (rig.folder / "link").rename(token)
        tokens.append(new)
        time.sleep(3)
        while len(tokens) > 1:
            try:
                return print(rig.command("credentials", "revoke", tokens[-2]), end="")
            except RuntimeError:
                time.sleep(1)

    replace_token()
    for host in hosts:
        host.env["SLICEWATCH_CREDENTIALS"] = str(token)
    paged = set()

    class Pager(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            for group in body.get("groups", []):
                paged.update(v["id"] for v in group["verdicts"])
            self.send_response(204)
            self.end_headers()

        def log_message(self, *_):
            pass

    pager = http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 9), Pager)
    threading.Thread(target=pager.serve_forever, daemon=True).start()
    rig.command("destinations", "add", "pager", "--webhook", f"http://127.0.0.1:{PORT + 9}/")
    lib = max(Path(".build").glob("*/lib"), key=lambda each: each.stat().st_mtime)
    jars = ":".join(str(j) for x in ("emitter", "wire") for j in lib.glob(f"slicewatch-{x}-*"))
    apps = [App(rig, steady, "go", rig.folder / "app")]
    for host, x in zip(hosts, "ab"):
        host.agent = rig.agent(**host.env)
        apps.append(App(rig, host, f"java-{x}", "java", "-Xmx96m", "-XX:TieredStopAtLevel=1",
                        "-cp", jars, rig.folder / "App.java"))
        for mode in ("agent", "direct"):
            apps.append(App(rig, host, f"python-{mode}-{x}", sys.executable, "-uc", PYTHON))
            apps.append(App(rig, host, f"node-{mode}-{x}", "node", "-e", NODE))
    assert all(app.process.stdout.readline().lower() == "true\n" for app in apps)

    def post(query, event):
        for attempt in itertools.count(random.randrange(3)):
            try:
                status = rig.call("/v1/events?" + query, event, node=attempt % 3)[0]
                if status not in (429, 503):
                    return status
            except OSError:
                pass
            time.sleep(0.2)

    post("max_delay_ms=2000&types=popen,pshut", b"")
    truth, keys, done = {}, itertools.count(), threading.Event()
    suspensions = []
    delays = (0, 0, 0.5, 0.98, 0.99, 0.995, 1.005, 1.02, 1.3)

    def hand_off():
        key, delay, (one, other) = f"k{next(keys)}", random.choice(delays), random.sample(apps, 2)
        opened = one.emit("open", key)
        time.sleep(delay)
        shut = other.emit("shut", key, tag=random.choice((opened[2], "-")))
        # Around a suspension, bounds are as long as it was.
        slack = sum(b - a for a, b in suspensions if a < shut[1] + 1 and b > opened[0] - 1)
        truth["timely", key] = (shut[0] - opened[1] - slack,
                                shut[1] - opened[0], one.name, other.name)

    def timed_posts():
        key, delay, start = f"k{next(keys)}", random.choice((0.3, 0.8, 1.3)), time.time_ns()
        time.sleep(delay)
        events = [{"event": "popen", "k": key, "time": start},
                  {"event": "pshut", "k": key, "time": start + int(delay * 1e9)}]
        query = f"max_delay_ms=2000&source=web&incarnation={key}&sequence=0"
        if post(query, json.dumps(events).encode()) == 200:
            truth["ptimely", key] = (delay, delay, "post", "post")

    def tick(app):
        app.ticks += 1
        app.emit("tick", app.name, app.ticks)
        time.sleep(0.02)

    def repeat(step, *arguments):
        while not done.is_set():
            step(*arguments)

    lines = []
    for n in range(SECONDS * 2):
        delay = draw.choice((0.5, 1, 1.001))
        truth["stimely", f"s{n}"] = (delay, delay, "send", "send")
        lines += [(n * 500, "sopen", n), (n * 500 + round(delay * 1000), "sshut", n)]
    (rig.folder / "trace").write_text("\n".join(
        json.dumps({"event": e, "time": 1_700_000_000_000 + ms, "source": e, "k": f"s{n}"})
        for ms, e, n in sorted(lines)))
    sender = rig.start("./slicewatch", "send", "--live", rig.folder / "trace",
                       "--credentials", rig.secrets / "admin.credentials", **steady.env)
    jobs = [(hand_off,)] * 12 + [(timed_posts,)] * 2 + [(tick, app) for app in apps]
    jobs += [(replace_token,)] * (not CONTROL)
    threads = [threading.Thread(target=repeat, args=job, daemon=True) for job in jobs]
    for thread in threads:
        thread.start()

    def pause(processes, seconds, host=None):
        for process in processes:
            os.killpg(process.pid, signal.SIGSTOP)
        time.sleep(0.05)
        start = time.monotonic_ns()
        time.sleep(seconds)
        if host:
            host.clocks[0] += time.monotonic_ns() - start
        for process in processes:
            os.killpg(process.pid, signal.SIGCONT)

    def restart(indexes, seconds):
        for i in indexes:
            os.killpg(rig.nodes[i].pid, signal.SIGKILL)
            rig.nodes[i].wait()
        time.sleep(seconds)
        for i in indexes:
            node(i)
        eventually(lambda: all(map(rig.is_ready, indexes)), 40)

    end = time.monotonic() + SECONDS
    time.sleep(8)
    while time.monotonic() < end:
        kind, i, seconds = draw.choice(kinds or [""]), draw.randrange(3), draw.uniform(1, 7)
        kind = draw.choice(("kill", "pause", "cut")) if kind == "nodes" else kind
        print(time.strftime("%T"), kind, i, f"{seconds:.1f}", flush=True)
        if "wall" in kinds:
            draw.choice([*machines, *hosts]).clocks[1] = int(
                draw.choice((-1, 1)) * draw.choice((0, 0.4, 1.5, 90, 3600, 86400)) * 1e9)
        if kind in ("kill", "all"):
            restart([i] if kind == "kill" else range(3), seconds)
        elif kind == "pause":
            pause([rig.nodes[i]], seconds, machines[i] if "suspend" in kinds else None)
        elif kind == "cut":
            rig.cut(6000 + i), time.sleep(seconds), rig.heal()
        elif kind == "suspend":
            suspensions.append((time.monotonic(), time.monotonic() + seconds**2 / 20 + 0.1))
            pause([drifting.agent, *drifting.apps], seconds**2 / 20, drifting)
        elif kind == "agents":
            host = hosts[i % 2]
            os.killpg(host.agent.pid, signal.SIGKILL)
            time.sleep(seconds)
            host.agent = rig.agent(**host.env)
        time.sleep(draw.uniform(1, 5))
    done.set()
    for thread in threads:
        thread.join(60)
    for app in apps:
        app.emit("audit", app.name)
    sender.wait(60)
    time.sleep(15)
    eventually(lambda: sum(v["rule"] == "counts" and bool(v["binding"])
                           for v in rig.verdicts()) >= len(apps), 40)
    time.sleep(3)
    return judge(rig.verdicts(), truth, apps, paged, sender)


def judge(verdicts, truth, apps, paged, sender):
    wrong, told = [], {(v["rule"], v["binding"].get("k")) for v in verdicts}
    # After a clock's gap, a total is not known.
    unknown = ["?"] * any(kind in CASE for kind in ("suspend", "all"))
    totals = {app.name: [str(app.ticks), *unknown] for app in apps}
    for v in standing(verdicts):
        key = v["binding"]["k"]
        if v["rule"] == "counts":
            is_true = v["message"] in totals[key]
        else:
            is_true = v["rule"].endswith("timely") and truth.get((v["rule"], key), (0, 9))[1] > 1
        wrong += [] if is_true else [f"false {truth.get(('timely', key))} {json.dumps(v)}"]
        wrong += [] if v["id"] in paged else [f"not paged {v['rule']} {key}"]
    # A deadline that is missed by less than the bounds need not be reported.
    wrong += [f"missed {key} {it}" for key, it in truth.items() if it[0] > 1.25 and key not in told]
    counted = {v["binding"].get("k"): v["message"] for v in verdicts if v["rule"] == "counts"}
    wrong += [f"total {k} {counted.get(k)}" for k, n in totals.items() if counted.get(k) not in n]
    wrong += ["an ID came twice"] * (len({v["id"] for v in verdicts}) != len(verdicts))
    wrong += [f"send: {sender.output()[-300:]}"] * (sender.returncode != 0)
    kinds = collections.Counter(
        (v["rule"], "withdrawal" if v.get("withdraws") else v.get("cause", v["verdict"]))
        for v in verdicts)
    gaps = [v for v in verdicts if v["rule"] in ("timely", "stimely") and not v["binding"]]
    print(*wrong[:12], *[json.dumps(v)[:500] for v in gaps[:8]], sep="\n")
    return not wrong, (
        f"{len(truth)} hand-offs, {sum(app.ticks for app in apps)} ticks; wrong: "
        f"{dict(collections.Counter(w.split()[0] for w in wrong))}; {sorted(kinds.items())}")


run(test)
