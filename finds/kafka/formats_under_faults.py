#!/usr/bin/env python3
"""The scenario "Formats" of journal/fault-check.md: every format's records count once.

JSON, Avro, Protobuf and Debezium's envelopes, with repeats and new schemas, while nodes, `kafka`
and `kafka-alerts` are killed, a command is paused and the registry is out. Usage:
formats_under_faults.py SEED[:SECONDS[:FAULT,...]]
"""

import collections
import contextlib
import http.client
import http.server
import json
import os
import random
import re
import signal
import threading
import time
from decimal import Decimal

from lab import (
    CASE,
    CONTROL,
    PORT,
    Registry,
    avro,
    avro_record,
    ending,
    eventually,
    framed,
    kind,
    main,
    need,
    now_ms,
    proto,
    proto_file,
    raw,
)

FAULTS = "node,node,relay,relay,dbz,alerts,pause,pause_dbz,pause_alerts,registry,registry,all"
SEED, SECONDS, FAULTS = ((CASE or "1").split(":") + ["90", FAULTS][(CASE or "1").count(":") :])[:3]  # noqa: E203, E501
PROGRESS = ["records", "heartbeats", "records", "clock", "records"][int(SEED) % 5]
DENSE = (
    int(SEED) > 8 and int(SEED) % 3 != 0
)  # Faults follow one another with no time to recover, so rules must wait longer.
FORMATS = ["json", "avro", "proto", "dbz"]
RULES = "".join(
    f"""
event {p}tick(k: key from "{r}k", n: int from "{r}n", amount: decimal from "{r}amount")
event {p}audit(k: key from "{r}k")
event {p}hold(h: key from "{r}k")
event {p}capture(h: key from "{r}k")
rule {p}total per k {{
  var next: int = 0
  var sum: decimal = 0
  state start {{ on {p}tick if n != next set next = n + 1 fail f"{{n}} for {{next}}"
                 on {p}tick set next = n + 1, sum = sum + amount
                 on {p}audit fail f"{{next}} {{sum}}" }}
}}
rule {p}settled per h {{ expect {p}hold followed by {p}capture within 3s }}
"""
    for p, r in [("", ""), ("d", "row.")]
)
DECIMAL = {"type": "bytes", "logicalType": "decimal", "precision": 12, "scale": 2}


def test(lab):
    began = time.time()

    def say(*words):
        print(
            time.strftime("%H:%M:%S") + f".{now_ms() % 1000:03} +{time.time() - began:.0f}",
            *words,
            flush=True,
        )

    kafka = lab.up(
        RULES,
        {**dict.fromkeys(FORMATS, 2), "beats": 1, "dbeats": 1, "verdicts": 2},
        ["--source-wait=5m"][:DENSE],
    )
    registry, version = Registry({}), [0]

    def new_schemas():
        v = version[0] + 1
        extra = {f"x{i}": "string" for i in range(v)}
        registry.schemas[2 * v] = avro_record(
            "E",
            **extra,
            event="string",
            id="string",
            source="string",
            k="string",
            n="long",
            amount=DECIMAL,
            time={"type": "long", "logicalType": "timestamp-micros"},
        )
        registry.schemas[2 * v + 1] = proto_file(
            {
                "E": dict(
                    event="string",
                    id="string",
                    source="string",
                    k="string",
                    n="int64",
                    amount="string",
                    time=".google.protobuf.Timestamp",
                    **extra,
                )
            },
            ["google/protobuf/timestamp.proto"],
        )
        version[0] = v

    new_schemas()
    ids = iter(range(1, 10**9))

    def encode(form, event, k, n, cents):
        us, id_, v, amount = (
            time.time_ns() // 1000,
            next(ids),
            version[0],
            f"{cents // 100}.{cents % 100:02}",
        )
        if form == "json":
            return raw(dict(event=event, id=id_, source="j", k=k, n=n, amount=amount, time=us))
        if form == "avro":
            return framed(
                2 * v, avro(*["x"] * v, event, str(id_), "a", k, n, cents.to_bytes(3, "big"), us)
            )
        if form == "proto":
            return framed(
                2 * v + 1,
                b"\0"
                + proto(
                    (1, event),
                    (2, str(id_)),
                    (3, "p"),
                    (4, k),
                    *[(5, n)][:n],
                    (6, amount),
                    (7, proto((1, us // 10**6), (2, us % 10**6 * 1000))),
                ),
            )
        return raw(
            dict(
                before=None,
                after=dict(k=k, n=n, amount=amount),
                op="c",
                source=dict(
                    name="shop",
                    table="d" + event,
                    ts_ms=us // 1000,
                    ts_us=us,
                    lsn=id_,
                    snapshot="false",
                ),
            )
        )

    common = ["--max-delay=2s", "--schema-registry", registry.url]
    words = {
        "a": [
            "kafka",
            "json",
            "avro",
            "proto",
            "--id-column=id",
            "--assume=same-partition",
            "--heartbeats=beats",
            "--types=tick,audit,hold,capture",
            "--group=plain",
            *common,
        ],
        "d": [
            "kafka",
            "dbz",
            "--debezium",
            "--assume=same-partition",
            "--heartbeats=dbeats",
            "--types=dtick,daudit,dhold,dcapture",
            "--group=changes",
            *common,
        ],
        "w": ["kafka-alerts", "verdicts"],
    }
    if int(SEED) % 2:  # Odd seeds leave all commands in the default group.
        words = {
            name: [word for word in line if not word.startswith("--group")]
            for name, line in words.items()
        }
    if PROGRESS != "heartbeats":
        swap = {
            "--max-delay=2s": "--progress=records" if PROGRESS == "records" else "--max-delay=4s"
        }
        words = {
            name: [swap.get(word, word) for word in line if not word.startswith("--heartbeats")]
            for name, line in words.items()
        }
    words["b"] = words["a"]
    running = {
        name: lab.command(*line, *["--fresh"][: name != "w"], wait=False)
        for name, line in words.items()
    }
    need(
        eventually(lambda: all("ready:" in one.output() for one in running.values()), 90),
        "the commands did not start",
    )
    totals, expected, counts, phase = (
        collections.defaultdict(lambda: [0, 0]),
        collections.Counter(),
        collections.Counter(),
        ["load"],
    )

    def produce():
        chance, open_holds, history = (
            random.Random(SEED),
            collections.deque(),
            collections.deque(maxlen=600),
        )
        while phase[0] != "over":
            out, state = collections.defaultdict(list), phase[0]

            def audit(form, k):
                out[form, int(k[-1]) % 2].append(encode(form, "audit", k, 0, 0))
                expected[
                    "d"[: form == "dbz"] + "total", k, totals[k][0], Decimal(totals[k][1]) / 100
                ] += 1

            for form in FORMATS if state == "load" else []:
                for _ in range(6):
                    k, cents = f"{form}-{chance.randrange(20)}", chance.randrange(1, 10**5)
                    out[form, int(k[-1]) % 2].append(encode(form, "tick", k, totals[k][0], cents))
                    totals[k] = [totals[k][0] + 1, totals[k][1] + cents]
                if chance.random() < 0.05:
                    audit(form, k)
                h = f"{form}-h{next(ids)}"
                out[form, chance.randrange(2)].append(encode(form, "hold", h, 0, 0))
                open_holds.append((time.time(), form, h))
            while open_holds and time.time() - open_holds[0][0] > 1:
                held, form, h = open_holds.popleft()
                if chance.random() < 0.1 or time.time() - held > 2.5:
                    expected["d"[: form == "dbz"] + "settled", h] += 1
                else:
                    out[form, chance.randrange(2)].append(encode(form, "capture", h, 0, 0))
            if state == "audit":
                for k in list(totals):
                    audit(k.split("-")[0], k)
                phase[0] = "quiet"
            for form in FORMATS if PROGRESS == "records" else []:
                for partition in range(2):
                    out[form, partition].append(encode(form, "heartbeat", "", 0, 0))
            out["beats", 0].append(encode("json", "heartbeat", "", 0, 0))
            out["dbeats", 0].append(encode("dbz", "heartbeat", "", 0, 0))
            for (topic, partition), records in out.items():
                kafka.send(topic, *records, partition=partition)
                history.append((topic, partition, records))
                counts["records"] += len(records) * (topic in FORMATS)
            if state == "load" and chance.random() < 0.01:  # As a connector that restarts.
                for topic, partition, records in list(history)[-chance.randrange(1, 600) :]:  # noqa: E203, E501
                    kafka.send(topic, *records, partition=partition)
                    counts["repeats"] += len(records) * (topic in FORMATS)
            time.sleep(0.05)

    producer = threading.Thread(target=produce, daemon=True)
    producer.start()

    chance, wrong = random.Random(SEED + "faults"), []

    def kill_nodes(*numbers):
        for n in numbers:
            os.kill(int(lab.read(f"data/node-{n}/pid")), signal.SIGKILL)
        time.sleep(chance.uniform(1, 5))
        for n in numbers:
            lab.start(
                ["./slicewatch", "node", f"--data={lab.folder}/data/node-{n}"], f"node-{n}.log"
            )
        for n in numbers:

            def ready():
                with contextlib.closing(
                    http.client.HTTPConnection("127.0.0.1", PORT + n, timeout=2)
                ) as node:
                    node.request("GET", "/readyz")
                    return node.getresponse().status == 200

            eventually(ready, 60) or wrong.append(f"node {n} was not ready in 60 s")

    def restart(*names):
        for name in names:
            running[name].poll() in (None, 3 if name == "w" else None) or wrong.append(
                f"{name}: {ending(running[name])}"
            )
            running[name].kill()
        time.sleep(chance.uniform(0, 3))
        for name in names:
            running[name] = lab.command(*words[name], wait=False)

    def pause(pid):
        os.kill(pid, signal.SIGSTOP)
        time.sleep(chance.uniform(2, 10))
        os.kill(pid, signal.SIGCONT)

    def outage():
        how = chance.choice(["closed", "503", "silent"])
        registry.hook = lambda _: (503, {}) if how == "503" else time.sleep(6) or True
        how == "closed" and registry.stop()
        new_schemas()
        time.sleep(chance.uniform(2, 9))
        registry.hook = lambda _: None
        how == "closed" and registry.start()

    def broker():
        lab.broker.kill()
        lab.broker.wait()
        lab.start_broker()
        kafka.send("beats", (None, None))

    faults = {
        "node": lambda: kill_nodes(chance.randrange(3)),
        "all": lambda: kill_nodes(0, 1, 2),
        "relay": lambda: restart(*chance.choice(["a", "b", "ab"])),
        "dbz": lambda: restart("d"),
        "alerts": lambda: restart("w"),
        "pause": lambda: pause(running[chance.choice("ab")].pid),
        "pause_dbz": lambda: pause(running["d"].pid),
        "pause_alerts": lambda: pause(running["w"].pid),
        "registry": outage,
        "broker": broker,
        "pause_broker": lambda: pause(lab.broker.pid),
        "pause_node": lambda: pause(int(lab.read(f"data/node-{chance.randrange(3)}/pid"))),
    }
    victim = lambda name: {"all": "node", "pause": "relay"}.get(name, name.replace("pause_", ""))  # noqa: E501, E731

    def caught_up(
        since,
    ):  # Both feeds have been judged past the fault, so stalls do not add up to the source wait.
        return {"settled", "dsettled"} <= {v["rule"] for v in lab.verdicts() if v["time"] > since}

    time.sleep(5)
    end = time.time() + int(SECONDS)
    while time.time() < end and not CONTROL:
        names = list(
            {
                victim(name): name
                for name in chance.choices(FAULTS.split(","), k=chance.choice([1, 2, 3]))
            }.values()
        )
        if (
            DENSE
        ):  # After every node was down, the cluster waits for newcomers for the whole source wait.
            names = [name.replace("all", "node") for name in names]
        say(*names)
        threads = [threading.Timer(chance.uniform(0, 2), faults[name]) for name in names]
        [one.start() for one in threads], [one.join() for one in threads]
        time.sleep(1)
        if running["w"].poll() == 3:  # That has a script of its own: alerts_topic.py outage.
            say("kafka-alerts gave up, and is started again")
            running["w"] = lab.command(*words["w"], wait=False)
        since = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(time.time() + 1))
        say("healed")
        time.sleep(chance.uniform(0, 4) * DENSE)
        DENSE or eventually(lambda: caught_up(since) or time.sleep(0.75), 60) or wrong.append(
            f"no verdicts for 60 s after {names}"
        )
        new_schemas()
    phase[0] = "audit"
    time.sleep(3)
    if running["w"].poll() == 3:
        running["w"] = lab.command(*words["w"], wait=False)

    def number(word):
        return Decimal(word) if re.fullmatch(r"\d+(\.\d+)?", word) else word

    def summary(v):
        numbers = map(number, v["message"].split()) if v["rule"].endswith("total") else ()
        return (v["rule"], *v["binding"].values(), *numbers)

    def seen():
        return collections.Counter(summary(v) for v in lab.verdicts() if kind(v) == "violation")

    time.sleep(8)
    eventually(lambda: not expected - seen(), 70)
    need(producer.is_alive(), "the producer failed")
    verdicts, found = lab.verdicts(), seen()
    for name, some in [
        ("missing", list(expected - found)),
        ("false", list(found - expected)),
        ("inconclusive", [v for v in verdicts if kind(v) != "violation"]),
    ]:
        if some:
            wrong.append(f"{len(some)} {name}")
            print(name, *[str(one)[:700] for one in some[:8]], sep="\n  ")
    for v in [v for v in verdicts if kind(v) == "violation" and summary(v) not in expected][:8]:
        withdrawals = [other for other in verdicts if other.get("withdraws") == v["id"]]
        print("unexpected:", json.dumps(v), "withdrawn by:", json.dumps(withdrawals))
    written = lambda: {  # noqa: E731
        key.decode(): json.loads(value)
        for p in range(2)
        for key, value in kafka.read("verdicts", p)
    }
    eventually(
        lambda: written() == {v.get("withdraws") or v["id"]: v for v in lab.verdicts()}, 30
    ) or wrong.append("the topic of verdicts differs")
    len({v["id"] for v in verdicts}) == len(verdicts) or wrong.append("an ID is listed twice")
    wrong += [f"{name}: {ending(one)}" for name, one in running.items() if one.poll() is not None]
    if wrong:
        print(lab.run("gaps", "list")[:3000], lab.run("status")[:3000])
        lab.file("verdicts.jsonl", "".join(json.dumps(v) + "\n" for v in verdicts))
        os.environ["KEEP"] = os.environ.get("KEEP_FAILED", "")
    phase[0] = "over"
    return (
        not wrong,
        f"seed {SEED}, by {PROGRESS}: {dict(counts)}, {len(verdicts)} verdicts. "
        + "; ".join(wrong),
    )


main(test)
