#!/usr/bin/env python3
"""Promises about Kafka's records, offsets and verdict topic, and about OTLP."""

import gzip
import http.client
import json
import time

import lab as kafka_lab
from lab import PORT, Registry, avro, avro_record, eventually, framed, now_ms, proto, short
from probes import check, each, finish
from rig import ns_of

RULES = "".join(f"""event {n}a(k: key, v: int) event {n}b(k: key)
rule {n}seen per k {{ state start {{ on {n}a fail f"{{v}}" }} }}
rule {n}follows per k {{ expect {n}a followed by {n}b within 2s }}
""" for n in "kwsun")


def of(lab, key):
    return sorted(short(v).rsplit(" ", 1)[0] for v in lab.verdicts()
                  if v["binding"].get("k") == key)


def a(k, v=1, kind="ka", **more):
    return {"event": kind, "k": k, "v": v, **more}


def records(lab):
    words = ("kafka", "plain", "--types=ka,kb", "--id-column=id", "--one-producer")
    check("P399", "no delay", lab.command(*words).wait() == 2)
    lab.kafka.send("plain", a("old"))
    time.sleep(6)
    words += ("--max-delay=4s", "--fresh")
    reader = lab.command(*words)
    t = now_ms() - 1000
    lab.kafka.write("plain", lab.kafka.batch([a("stamp", id="1"), ("key", None), {"event": "no"},
                                              a("stamp", id="1"), a("bad", "x")], t))
    lab.settle(["violation kfollows stamp"], 40)
    both = ["violation kfollows", "violation kseen"]
    check("P412 P418 P425", "exact beside a bad field", of(lab, "stamp") == both, lab.verdicts())
    check("P409", "Kafka's time", t * 10**6 in [ns_of(v["time"]) for v in lab.verdicts()],
          (t, lab.verdicts()))
    check("P80 P412", "a bad field", "suspect kfollows" in of(lab, "bad"), of(lab, "bad"))
    check("P405", "a source", "plain-1" in lab.run("sources"))
    reader.kill()
    lab.kafka.send("plain", a("stamp", id="1"), a("met"), a("met", kind="kb"), a("missed"))
    reader = lab.command(*words)
    lab.settle(["violation kfollows missed"], 40)
    got = [of(lab, k) for k in ("stamp", "met", "missed")]
    check("P147 P418 P419", "a short stop", got == [both, both[1:], both], got)
    lab.kafka.send("plain", a("stamp", kind="kb", time=t + 500), partition=1)
    lab.settle(["withdrawal kfollows stamp"])
    check("P401", "withdrawn", "withdrawal kfollows" in of(lab, "stamp")
          and of(lab, "missed") == both, of(lab, "stamp"))
    before = len(lab.verdicts())
    lab.kafka.grow("plain", 3)
    lab.kafka.send("plain", a("grown"), partition=2)
    got = eventually(lambda: lab.verdicts()[before:], 60)
    check("P422", "an added partition", got)
    lab.kafka.send("plain", b"\xff junk", a("after-junk"), partition=2)
    check("P80", "junk", eventually(lambda: "violation kseen" in of(lab, "after-junk"), 30))


def wrapped(lab):
    words = ("kafka", "wrapped", "--types=wa,wb", "--events-in=in", "--max-delay=4s", "--fresh",
             "--one-producer")
    reader = lab.command(*words)
    for n in range(60):
        lab.kafka.send("wrapped", {"in": [a(f"w{n}-{i}", kind=kind) for i in range(50)
                                          for kind in ("wa", "wb")]})
        if n in (10, 45):
            reader.kill()
            reader = lab.command(*words, wait=False)
        time.sleep(.6)
    want = sorted(f"violation wseen w{n}-{i}" for n in range(60) for i in range(50))
    got = [v for v in lab.settle(want, 60) if " w" in v]
    check("P413", "once through kills", got == want, (len(got), set(got) - set(want)))


def schemas(lab):
    registry = Registry({1: avro_record("A", k="string", v="long"),
                         2: kafka_lab.proto_file({"A": {"k": "string", "v": "int64"}})})
    lab.command("kafka", "typed", "--types=sa,sb", "--event-column=@header.type", "--fresh",
                "--max-delay=4s", "--schema-registry", registry.url)
    head = {"type": "sa"}
    lab.kafka.send("typed", (None, framed(1, avro("avro", -2**63)), head),
                   (None, {"k": "json", "v": -2**63}, head))
    lab.settle(["violation sfollows avro"])
    registry.stop()
    lab.kafka.send("typed", (None, framed(2, b"\0" + proto((1, "proto"), (2, -2**63))), head))
    time.sleep(8)
    registry.start()
    lab.settle(["violation sfollows proto"], 40)
    got = {v["binding"].get("k"): v.get("message") for v in lab.verdicts() if v["rule"] == "sseen"}
    check("P414 P415 P417", "formats", got == dict.fromkeys(["avro", "json", "proto"], str(-2**63)),
          got)
    lab.kafka.send("typed", (None, framed(9, b"x"), head), (None, framed(1, avro("next", 1)), head))
    got = lab.settle(["violation sseen next"])
    check("P416", "an unknown schema", {"gap sseen", "violation sseen next"} <= set(got), got[:9])


def otlp(lab):
    def start(port, *more):
        process = lab.start(["./slicewatch", "otlp", "--max-delay=4s", f"--port={port}",
                             f"--name=r{port}", "--cluster", lab.nodes, *more],
                            f"otlp{len(lab.processes)}")
        eventually(lambda: "ready" in process.output() or process.poll() is not None)
        return process

    def record(kind, **attributes):
        return {"eventName": kind, "timeUnixNano": str(time.time_ns()), "attributes": [
            {"key": key.replace("_", ".", 1),
             "value": {"intValue" if isinstance(value, int) else "stringValue": str(value)}}
            for key, value in attributes.items()]}

    def export(port, *logs):
        link = http.client.HTTPConnection("127.0.0.1", port, timeout=30)
        body = json.dumps({"resourceLogs": [{"scopeLogs": [{"logRecords": logs}]}]})
        link.request("POST", "/v1/logs", gzip.compress(body.encode()),
                     {"Content-Type": "application/json", "Content-Encoding": "gzip"})
        return link.getresponse().status

    port = PORT + 33
    check("P453", "--bind", start(port, "--types=ua", "--bind=0.0.0.0").poll() == 2)
    receiver = start(port, "--types=ua,ub")
    once = record("ua", k="u", v=5)
    export(port, once)
    receiver.kill()
    start(port, "--types=ua,ub")
    export(port, once)
    lab.settle(["suspect ufollows u"], 40)
    check("P441 P442 P444 P446", "without numbers",
          of(lab, "u") == ["suspect ufollows", "violation useen"], of(lab, "u"))
    check("P445", "sampled", '"sampled"' in json.dumps(lab.verdicts()))
    start(port + 1, "--types=na,nb", "--numbered")
    logs = [record(kind, k=k, v=1, slicewatch_source="p", slicewatch_sequence=n) for n, (kind, k)
            in enumerate([("na", "n1"), ("na", "n2"), ("nb", "n1"), ("slicewatch.close", "")])]
    export(port + 1, *logs[:2])
    time.sleep(2.5)
    export(port + 1, *logs[1:])
    lab.settle(["violation nfollows n2"], 25)
    got = of(lab, "n1"), of(lab, "n2")
    check("P443 P448 P450", "numbered", got == (
        ["violation nseen"], ["violation nfollows", "violation nseen"]), got)


def topic(lab):
    lab.command("kafka-alerts", "all")
    lab.command("kafka-alerts", "one", "--rule=kfollows")
    stored = list(map(json.loads, lab.run("alerts", "--json").splitlines()))
    time.sleep(10)
    for name, rule in ("all", None), ("one", "kfollows"):
        want = {v.get("withdraws", v["id"]): v for v in stored if rule in (None, v["rule"])}
        got = {key.decode(): json.loads(value) for key, value in lab.kafka.read(name)}
        check("P436 P437 P438 P439", name, got == want, (len(got), len(want)))


running = kafka_lab.Lab()
try:
    running.up(RULES, {"plain": 2, "wrapped": 1, "typed": 1, "all": 1, "one": 1})
    each([records, wrapped, schemas, otlp, topic], running)
finally:
    running.close()
finish()
