#!/usr/bin/env python3
"""`kafka`, `otlp` and `kafka-alerts` on a secured cluster, while their tokens are being replaced.

Nodes and commands are killed, paused and cut off, and the commands' host is suspended. $SEED draws
the faults. The case is `heartbeats`, `records` or `clock`. `control` has no fault.
"""

import collections
import itertools
import json
import os
import random
import signal
import threading
import time
import urllib.request

import lab
from hosts import Host
from rig import CASE, CONTROL, PORT, eventually, run, short

RULES = "".join(f"""event {x}tick(k: key, n: int) event {x}open(k: key) event {x}shut(k: key)
rule {x}timely per k {{ expect {x}open followed by {x}shut within 1s }}
rule {x}counts per k {{ var last: int = 0 state start {{
  on {x}tick if n == last + 1 set last = n
  on {x}tick fail f"{{n}} follows {{last}}" }} }}
""" for x in "ko")
PROGRESS = {"heartbeats": ["--heartbeats=beats", "--max-delay=2s"],
            "records": ["--progress=records"], "clock": ["--max-delay=3s"]}[CASE or "clock"]


def test(rig, brokers):
    draw, host = random.Random(int(os.environ.get("SEED", 1))), Host(rig.folder)
    kafka = brokers.broker_alone({"events": 4, "beats": 1, "verdicts": 1})
    rig.secure()
    rig.up(RULES)
    key, tokens, done = rig.secrets / "node.credentials", [], threading.Event()

    def replace_tokens():
        for role in ("emit", "admin"):
            tokens.append(rig.folder / f"token-{len(tokens)}")
            rig.command("credentials", "issue", role, tokens[-1], "--key", key)
            (rig.folder / role).write_bytes(tokens[-1].read_bytes())
        time.sleep(3)
        for old in tokens[-4:-2]:
            while rig.start("./slicewatch", "credentials", "revoke", old).wait():
                pass

    replace_tokens()
    emit, server = f"--credentials={rig.folder}/emit", "--bootstrap-server=" + brokers.brokers
    lines = [("kafka", "events", server, emit, "--types=ktick,kopen,kshut", "--id-column=id",
              "--assume=same-partition", "--one-producer", *PROGRESS)] * 2
    lines += [("kafka-alerts", "verdicts", server, f"--credentials={rig.folder}/admin"),
              ("otlp", emit, "--types=otick,oopen,oshut", "--max-delay=2s", "--numbered",
               f"--port={PORT + 8}")]

    def start(i):
        return rig.start("./slicewatch", *lines[i], group=6010 + i, **host.env)

    commands, truth, ticks, logs = list(map(start, range(4))), {}, [0], []
    for command in commands:
        rig.await_output(command, "ready")

    def produce(name, k, n=0, partition=0):
        now = time.time_ns()
        record = {"event": "k" + name, "k": k, "n": n, "time": now, "id": len(logs)}
        kafka.send("events", *[record] * random.choice((1, 1, 2)), partition=partition)
        fields = {"k": k, "n": n, "slicewatch.source": "app", "slicewatch.sequence": len(logs)}
        logs.append({"eventName": "o" + name, "timeUnixNano": now, "attributes": [
            {"key": a, "value": {"stringValue" if isinstance(b, str) else "intValue": b}}
            for a, b in fields.items()]})
        return now

    def load():
        due = {}
        for n in itertools.count(1):
            for p in range(4):
                produce("tick", f"p{p}", n, p)
            if not done.is_set():
                opened = produce("open", f"h{n}", partition=n % 4)
                due[f"h{n}"] = opened, opened + random.choice((0.3e9, 0.6e9, 1.3e9))
            elif not due and not ticks[0]:
                ticks[0] = n
                for p in range(4):
                    produce("tick", f"p{p}", 0, p)
            for k in [k for k in due if due[k][1] < time.time_ns()]:
                truth[k] = (produce("shut", k, partition=random.randrange(4)) - due.pop(k)[0]) / 1e9
            kafka.send("beats", {"event": "beat", "time": time.time_ns()})
            time.sleep(0.04)

    def export(sent=0):
        while not time.sleep(0.2):
            batch = logs[sent:][:512]
            if not batch:
                continue
            body = json.dumps({"resourceLogs": [{"scopeLogs": [{"logRecords": batch}]}]}).encode()
            lab.eventually(lambda: urllib.request.urlopen(urllib.request.Request(
                f"http://127.0.0.1:{PORT + 8}/v1/logs", body, {"Content-Type": "application/json"}
            ), timeout=4).read(), 300)
            if not sent:
                print("first answer after", (time.time_ns() - batch[0]["timeUnixNano"]) / 1e9)
            sent += len(batch)

    def replace_on():
        while not done.wait(4):
            replace_tokens()

    for job in (load, export, replace_on):
        threading.Thread(target=job, daemon=True).start()
    end, wrong = time.monotonic() + 110, []
    while not time.sleep(draw.uniform(5, 9)) and time.monotonic() < end:
        kind = "" if CONTROL else draw.choice(("kill", "kill", "pause", "cut", "suspend"))
        i, seconds = draw.randrange(7), draw.uniform(1, 8)
        print(time.strftime("%T"), kind, i, round(seconds), flush=True)
        process = [*commands, *rig.nodes.values()][i]
        if kind == "kill":
            os.killpg(process.pid, signal.SIGKILL), time.sleep(seconds)
            if i < 4:
                commands[i] = start(i)
            else:
                rig.node(i - 4, "--bootstrap", rig.cluster, "--credentials", key)
                eventually(lambda: rig.is_ready(i - 4))
        elif kind == "pause":
            os.killpg(process.pid, signal.SIGSTOP), time.sleep(seconds)
            os.killpg(process.pid, signal.SIGCONT)
        elif kind == "cut":
            rig.cut(6010 + i if i < 4 else 5996 + i), time.sleep(seconds), rig.heal()
        elif kind == "suspend":
            host.suspend(commands, seconds)
        for i in [i for i in range(4) if commands[i].poll() is not None]:
            wrong.append(f"exit of {lines[i][0]}: {commands[i].output()[-200:]}")
            commands[i] = start(i)
    done.set()
    eventually(lambda: sum(v["rule"].endswith("counts") and bool(v["binding"])
                           for v in rig.verdicts()) >= 8, 50)
    time.sleep(4)
    verdicts = rig.verdicts()
    told = collections.Counter((v["rule"], v["binding"].get("k")) for v in verdicts)
    for v in verdicts:
        if v["rule"].endswith("counts"):
            is_right = v["verdict"] == "violation" and v["message"] == f"0 follows {ticks[0]}"
        else:
            took = truth.get(v["binding"].get("k"), 0)
            is_right = took > 1 and (v["verdict"] == "violation" or took < 1.15)
        wrong += [f"{short([v])[0]} {json.dumps(v)[:450]}"] * (not is_right)
    wanted = [("timely", k) for k in truth if truth[k] > 1.15]
    wanted += [("counts", f"p{p}") for p in range(4)]
    wrong += [f"missed {x}{r} {k}" for x in "ko" for r, k in wanted if told[x + r, k] != 1]
    written = dict.fromkeys(json.loads(value)["id"] for _, value in kafka.read("verdicts"))
    wrong += ["topic differs"] * (set(written) != {v["id"] for v in verdicts})
    print(*wrong[:6], sep="\n")
    return not wrong, (f"{len(logs)} records each way, {len(verdicts)} verdicts; wrong: "
                       f"{dict(collections.Counter(w.split()[0] for w in wrong))}")


def with_broker(rig):
    brokers = lab.Lab()
    try:
        return test(rig, brokers)
    finally:
        brokers.close()


run(with_broker)
