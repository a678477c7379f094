#!/usr/bin/env python3
"""Numbered senders whose requests are delayed, repeated and dropped, while things fail.

No violation may be false, and each uncaptured hold that got a plain 200 must have a verdict.
Words: `two` receivers, `drops`, `faults`, `unnumbered`.
"""

import collections
import itertools
import random
import signal
import time

from rig import ARGS, Cluster, background, export, finish, key, log_record, say, show, withdrawn

RULES = """event hold(id: key)
event capture(id: key)
rule captured per id { expect hold followed by capture within 2s }
rule once per id { expect capture at most once in any 1h }"""
PORTS = [4318, 4319] if "two" in ARGS else [4318]
NUMBERED = "unnumbered" not in ARGS
counted, answers, carriers = set(), collections.Counter(), []


def carry(records, orphans, delay):
    time.sleep(delay)
    while True:
        status, text = export(records, random.choice(PORTS), random.choice([0.02, 3, 10, 10]))
        answers[status, text[:2] == "{}" or text[-75:]] += 1
        if status == 200:
            break
        time.sleep(0.2)
    if text == "{}":
        counted.update(orphans)


def sender(name, end):
    numbers, due = itertools.count(), []

    def record(kind, **fields):
        return log_record(kind, None, name, next(numbers), **fields)

    for n in itertools.count():
        records = [record("heartbeat")] + [record("capture", id=each) for each in due]
        due, orphans = [], []
        if time.time() < end:
            due, orphans = [f"{name}-{n}"], [f"{name}-{n}-orphan"]
            records += [record("hold", id=each) for each in due + orphans]
        else:
            carry(records + [record("slicewatch.close")], [], 0)
            return
        if not ("drops" in ARGS and random.random() < 0.002):
            for _ in range(2 if random.random() < 0.1 else 1):
                delay = random.random() if random.random() < 0.05 else 0
                carriers.append(background(carry, records, orphans, delay))
        time.sleep(0.3)


with Cluster(RULES) as cluster:

    def receiver(port):
        options = ["--types", "hold,capture", "--max-delay", "3s", "--name", f"r{port}"]
        return cluster.otlp(*options, *["--numbered"] * NUMBERED, port=port)

    receivers = {port: receiver(port) for port in PORTS}
    time.sleep(2)
    end = time.time() + 80
    senders = [background(sender, f"s{n}", end) for n in range(4)]
    while "faults" in ARGS and time.time() < end - 15:
        time.sleep(5)
        fault, n, port = random.randrange(4), random.randrange(3), random.choice(PORTS)
        say("fault", fault, n, port, time.strftime("%X"))
        if fault == 0:
            cluster.kill(n)
            time.sleep(2)
            cluster.start(n)
            cluster.settle()
        elif fault == 1:
            cluster.pause(n)
            time.sleep(5)
            cluster.wake(n)
        elif fault == 2:
            receivers[port].kill()
            receivers[port] = receiver(port)
        else:
            receivers[port].send_signal(signal.SIGSTOP)
            time.sleep(4)
            receivers[port].send_signal(signal.SIGCONT)
    for threads in (senders, carriers):
        for thread in threads:
            thread.join()
    time.sleep(20)
    verdicts = cluster.verdicts()
    say(cluster.status()["waits"], cluster.run("gaps", "list").stdout[:600])
for each in answers.most_common(8):
    say(each)
failures = [v for v in verdicts if v["verdict"] == "violation"]
false = [v for v in failures if v["rule"] == "once" or "orphan" not in key(v)]
missing = counted - {key(v) for v in verdicts if v["rule"] == "captured"}
show(false, 8)
finish(
    false or missing,
    f"{len(false)} false, {len(missing)} of {len(counted)} missing {sorted(missing)[:6]}, "
    f"{len(failures)} violations, {len(withdrawn(verdicts))} withdrawn",
)
