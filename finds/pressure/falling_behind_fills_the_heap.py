#!/usr/bin/env python3
"""A cluster that falls behind refuses events, and no node stops by itself.

Three nodes take the product's own `bench --profile pile-up` faster than they can check it, and
run out of heap. Dead nodes are started again, as a supervisor would, until `bench` ends or 180 s
have passed.

  (no argument)  250,000 events/s on nodes of 512m.
  plain          The same with the standard workload, in which nothing piles up.
  control        20,000 events/s.
MEMORY, RATE, LOAD_S and MOST_S override the sizes.
"""

import json
import os
import pathlib
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request

ENV = os.environ.get
RATE = ENV("RATE", "20000" if "control" in sys.argv else "250000")
CLUSTER = ",".join(f"127.0.0.1:{7400 + i}" for i in range(3))


def status():
    try:
        return json.load(urllib.request.urlopen("http://127.0.0.1:7400/v1/status", timeout=3))
    except OSError:
        return {}


def scenario(folder, procs):
    def spawn(name, *words):
        procs[name] = subprocess.Popen(
            ["./slicewatch", *map(str, words)],
            stdout=open(folder / f"{name}.log", "a"),
            stderr=subprocess.STDOUT,
            start_new_session=True,
            env=os.environ | {"TMPDIR": str(folder)},
        )

    def start(i, *how):
        spawn(
            i,
            "node",
            "--data",
            folder / f"n{i}",
            "--port",
            7400 + i,
            "--memory",
            ENV("MEMORY", "512m"),
            "--cores",
            2,
            *how,
        )

    def last_line(name):
        return (folder / f"{name}.log").read_text().strip().rpartition("\n")[2]

    for i in range(3):
        start(i, "--join=127.0.0.1:7400" if i else "--init")
    began = time.time()
    while len(status().get("nodes", [])) < 3 or status().get("waits"):
        if time.time() - began > 40:
            return 2, "the cluster did not start"
        time.sleep(0.5)
    spawn(
        "bench",
        "bench",
        "--cluster",
        CLUSTER,
        "--rate",
        RATE,
        "--sources",
        1000,
        "--warmup",
        5,
        "--seconds",
        ENV("LOAD_S", 45),
        *([] if "plain" in sys.argv else ["--profile=pile-up"]),
    )
    deaths = []
    while procs["bench"].poll() is None and time.time() - began < int(ENV("MOST_S", 180)):
        time.sleep(1)
        for i in range(3):
            if procs[i].poll() is not None:
                deaths.append(last_line(i))
                print(
                    f"{time.time() - began:.0f} s: node {i} exited with "
                    f"{procs[i].returncode}: {deaths[-1]}",
                    flush=True,
                )
                start(i)
    print("bench:", procs["bench"].poll(), last_line("bench"))
    if deaths:
        return (
            1,
            f"BUG: nodes exited {len(deaths)} times, "
            f"{sum('OutOfMemory' in each for each in deaths)} of them out of heap",
        )
    if procs["bench"].poll() in (1, 2):
        return procs["bench"].poll(), "no node stopped, but bench failed"
    return 0, "RIGHT: no node stopped"


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
with tempfile.TemporaryDirectory() as name:
    running = {}
    try:
        code, seen = scenario(pathlib.Path(name), running)
    except Exception as failure:
        code, seen = 2, f"could not run: {failure!r}"
    finally:
        for process in running.values():
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()
print(seen)
sys.exit(code)
