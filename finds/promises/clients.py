#!/usr/bin/env python3
"""Promises about the Java, Python and Node emitters, and the agent."""

import collections
import glob
import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from probes import check, each, finish
from rig import PORT, brief, cluster, until

UUID = "00000000-0000-000a-ffff-ffffffffffff"
PYTHON = """import decimal, os, sys, threading, time, uuid
from slicewatch import Emitter
e = Emitter("py", events=sys.argv[1].split(","), cluster=sys.argv[2] or None)
def seen(k, n=1, d=1, **more): return e.emit("seen", {"k": k, "n": n, "d": d}, **more)
"""
WATCHED = "assert e.wait_until_watched(60)\n"


def start(c, *words):
    return c.spawn(*words, stdout=subprocess.PIPE, stdin=subprocess.PIPE, text=True)


def java(c, what, nodes=None):
    lib = max(glob.glob(".build/*/lib"), key=os.path.getmtime)
    jars = glob.glob(f"{lib}/slicewatch-emitter-*") + glob.glob(f"{lib}/slicewatch-wire-*")
    return start(c, "java", "-cp", ":".join(jars), Path(__file__).with_name("Probe.java"), what,
                 nodes or c.addresses()).communicate(timeout=150)[0]


def python(c, code, types="seen", direct=False):
    return start(c, "python3", "-uc", PYTHON + code, types, c.addresses() * direct)


def seen(c, key, want):
    def got():
        return collections.Counter(v["message"] for v in c.violations("shown")
                                   if v["binding"]["k"] == key)
    return until(lambda: got() == want, 20), got()


def ends(c, promise, key, seconds):
    c.send({"event": "begin", "k": key})
    got = until(lambda: [v for v in c.verdicts("ends") if v["binding"] == {"k": key}], seconds)
    check(promise, key, got and all(v["verdict"] == "violation" for v in c.verdicts("ends")),
          list(map(brief, c.verdicts("ends"))))


def values(c):
    out = python(c, "print(e.wait_until_watched(6), bool(e.stats().problem), e.close())"
                 ).communicate()[0]
    check("P337 P339 P340", "no agent", out == "False True False\n", out)
    c.agent = start(c, "./slicewatch", "agent", "--cluster", c.addresses())
    java(c, "values")
    for direct in False, True:
        python(c, WATCHED + "seen(-42, 2**63 - 1, decimal.Decimal('999999999999.999999'));"
               f"seen(uuid.UUID('{UUID}')); seen('é😀\\0')", direct=direct).wait()
        start(c, "node", "-e", f"""const e = new (require('./clients/node').Emitter)('js',
            {{events: ['seen'], cluster: '{c.addresses() * direct}' || undefined}});
            e.waitUntilWatched(60000).then(() => {{
            e.emit('seen', {{k: -42, n: 2n ** 63n - 1n, d: '999999999999.999999'}});
            for (const k of ['{UUID}', 'é😀\\0']) e.emit('seen', {{k, n: 1, d: 1}}); }})""").wait()
    check("P98 P300 P309 P333", "numbers", *seen(c, "-42", {f"{2**63 - 1} 999999999999.999999": 5}))
    time.sleep(3)
    got = collections.Counter(v["binding"]["k"] for v in c.violations("once"))
    check("P98 P300 P309 P333", "one slice", got == {"-42": 4, UUID: 4, "é😀\0": 4}, got)
    check("P320", "a slow hook", *seen(c, "hook", {"1 1": 1}))


def emitter(c):
    out = java(c, "statuses")
    check("P69 P310 P316 P319", "statuses", out == "[BUFFERED, ACCEPTED]\n[MALFORMED]\n"
          "[WITH_GAPS, FUTURE, UNDECLARED, WITH_GAPS, CLOSED]\n", out)
    check("P69", "gaps", until(lambda: c.verdicts("odds"), 10))
    java(c, "shared")
    check("P68 P325", "twenty of one name", *seen(c, "shared", {"1 1": 20}))
    usual = c.env["SLICEWATCH_SPOOL_DIR"]
    c.env["SLICEWATCH_SPOOL_DIR"] = str(c.folder / "lost")
    java(c, "acts")
    out = java(c, "down", f"127.0.0.1:{PORT + 9}").splitlines()
    shutil.rmtree(c.env["SLICEWATCH_SPOOL_DIR"])
    c.env["SLICEWATCH_SPOOL_DIR"] = usual
    times = json.loads(out[1])
    check("P142 P318", "no cluster", out[0] == "[false, PENDING]" and times[0] < 2.5
          and times[1] < 5.5, out)
    check("P331", "accepted", *seen(c, "acted", {"1 1": 1}))
    ends(c, "P329", "after a lost host", 30)
    check("P330", "retired", "acts" not in c.must("sources"))


def agent(c):
    python(c, WATCHED + """child = os.fork()
threads = [threading.Thread(target=lambda: [seen("many") for _ in range(100)]) for _ in range(8)]
[t.start() for t in threads]; [t.join() for t in threads]; child and os.wait()""").wait()
    check("P145 P342", "threads and a fork", *seen(c, "many", {"1 1": 1600}))
    app = python(c, WATCHED + "print(); input(); seen('last')", "seen,end")
    app.stdout.readline()
    app.send_signal(signal.SIGSTOP)
    ends(c, "P145", "beside a paused process", 8)
    app.send_signal(signal.SIGCONT)
    c.agent.terminate()
    time.sleep(3)
    app.communicate("\n")
    check("P348", "exit status", c.agent.wait() == 0)
    check("P348", "the rest", *seen(c, "last", {"1 1": 1}))
    c.agent = start(c, "./slicewatch", "agent", "--drain=1s", "--cluster", c.addresses())
    app = python(c, WATCHED + "print(); input(); seen('next')")
    app.stdout.readline()
    c.agent.terminate()
    check("P349", "exit status", c.agent.wait() == 3)
    app.communicate("\n")
    c.agent = start(c, "./slicewatch", "agent", "--cluster", c.addresses())
    check("P349", "the next agent", *seen(c, "next", {"1 1": 1}))
    out = python(c, WATCHED + """for k in "float", "nan", "tag", "large", "clean":
    e.emit("begin", {"k": k})
print(seen("float", d=.1 + .2), seen("nan", d=float("nan")),
      seen("tag", after="2100-01-01T00:00:00Z"), seen("large", d="1" * 300000))""",
                 "seen,begin").communicate()[0]
    check("P334 P335", "results", out == "True True False False\n", out)
    time.sleep(8)
    got = {v["binding"].get("k"): v["verdict"] for v in c.verdicts("answered")}
    check("P333 P334 P335", "only those keys", got.get("clean") == "violation" and all(
        got.get(k) == "inconclusive" for k in ("float", "nan", "tag", "large")), got)


with cluster("--source-wait", "20s") as running:
    running.apply("""event seen(k: key, n: int, d: decimal) event odd(k: key)
        event begin(k: key) event end(k: key)
        rule shown per k { state start { on seen fail f"{n} {d}" } }
        rule once per k { expect seen at most once in any 1h }
        rule odds per k { expect odd at most once in any 1h }
        rule answered per k { expect begin followed by seen within 1s }
        rule ends per k { expect begin followed by end within 1s }""")
    running.env.update(PYTHONPATH="clients/python",
                       SLICEWATCH_CREDENTIALS=str(running.credentials("emit")))
    each([values, emitter, agent], running)
finish()
