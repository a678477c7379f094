#!/usr/bin/env python3
"""watch.py SECONDS BENCH_ARGUMENTS...: runs bench/pinned, and prints a line for each 10 s.

A line has the events accepted a second, the lag, and each node's cores: in all, in shards and in
lanes. The run is cut off after SECONDS, so its verdicts are not checked.
"""

import glob
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request

with tempfile.TemporaryDirectory() as folder:
    run = subprocess.Popen(
        ["bench/pinned", *sys.argv[2:]], env={**os.environ, "TMPDIR": folder, "LOGS": folder},
        stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True)

    def ticks(pid):
        total = [0, 0, 0]
        for path in glob.glob(f"/proc/{pid}/task/*/stat"):
            try:
                name, rest = open(path).read().rsplit(")", 1)
            except OSError:
                continue
            used = sum(map(int, rest.split()[11:13]))
            total[0] += used
            total[1] += used * ("(shard" in name)
            total[2] += used * ("(logs" in name)
        return total

    def sample():
        try:
            status = json.load(urllib.request.urlopen("http://127.0.0.1:7400/v1/status", timeout=5))
        except OSError:
            status = {}
        pids = [open(path).read().strip() for path in sorted(glob.glob(f"{folder}/*/*/pid"))]
        return time.time(), status, [ticks(pid) for pid in pids]

    try:
        for _ in range(120):
            time.sleep(1)
            before = sample()
            if before[1].get("accepted"):
                break
        for _ in range(int(sys.argv[1]) // 10):
            time.sleep(10)
            now = sample()
            seconds = now[0] - before[0]
            rate = (now[1].get("accepted", 0) - before[1].get("accepted", 0)) / seconds
            cores = ["/".join(f"{(b - a) / seconds / 100:.1f}" for a, b in zip(*pair))
                     for pair in zip(before[2], now[2])]
            print(f"{rate / 1000:.0f}k lag {now[1].get('lag_ms', 0) / 1000:.0f}", *cores)
            before = now
        print("accepted", before[1].get("accepted", 0))
    finally:
        os.killpg(run.pid, signal.SIGKILL)
