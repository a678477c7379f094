#!/usr/bin/env python3
"""Events and alerts go on through one slow disk, and only a failover may delay alerts.
faults.md: "A log leaves a disk whose syncs take about 0.3 s, if a much faster one is free".

Each sync of one node of three takes 0.4 s. Its logs leave, and the balancer sends them straight
back, for as long as that lasts. The script lets 30 s pass, and then watches `status` and the
alerts for a minute. The source posts with promises.

With `control` the disk is sound. A number sets the milliseconds that a sync takes.
"""

import json
import struct
import subprocess
import sys
import threading
import time

from lab import CONTROL, PORT, CannotRun, main, until

RULES = 'event boom(id: key)\nrule loud per id { state start { on boom fail "boom" } }\n'
SYNC_MS = 0 if CONTROL else int(next((word for word in sys.argv[1:] if word.isdigit()), 400))
SLOW_SYNC = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>
static int slowly(long call, int file) {
  static volatile int64_t *ms;
  if (!ms) ms = mmap(NULL, 8, PROT_READ, MAP_SHARED, open(getenv("SLOW_SYNC"), O_RDONLY | O_CLOEXEC), 0);
  for (int64_t waited = 0; waited < *ms; waited += 10) usleep(10000);
  return syscall(call, file);
}
int fsync(int file) { return syscall(SYS_fsync, file); }
int fdatasync(int file) { return slowly(SYS_fdatasync, file); }
"""  # noqa: E501


def scenario(lab):
    delay, library = lab.folder / "delay", lab.folder / "slow.so"
    delay.write_bytes(bytes(8))
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", library, "-x", "c", "-"],
        input=SLOW_SYNC,
        text=True,
        check=True,
    )
    for node in range(3):
        lab.disk(node)
    lab.environments[2] = {"LD_PRELOAD": str(library), "SLOW_SYNC": str(delay)}
    lab.found(3, rules=RULES, together=True)
    happened, alerted, stop = {}, {}, threading.Event()

    def send():
        """An event happens every 0.1 s, and each post carries those since the last."""
        sequence, last = 0, time.time_ns()
        while not stop.is_set():
            now = time.time_ns()
            times = range(last + 10**8, now, 10**8)
            body = "\n".join(f'{{"event":"boom","id":"{at}","time":{at}}}' for at in times)
            path = f"/v1/events?source=s&incarnation=1&sequence={sequence}&types=boom&promise={max(times, default=last)}"  # noqa: E501
            happened.update({str(at): at / 1e9 for at in times})
            until(
                lambda: lab.call(0, "POST", path, body, 10)[0] in (200, 422) or stop.is_set(),
                120,
                0.1,
            )
            sequence, last = sequence + len(times), max(times, default=last)
            time.sleep(0.1)

    def follow():
        cursor = 0
        while not stop.is_set():
            code, body, headers = lab.call(0, "GET", f"/v1/verdicts?from={cursor}&wait_ms=1000")
            if code == 200:
                alerted.update(
                    {
                        json.loads(line)["binding"].get("id"): time.time()
                        for line in body.splitlines()
                    }
                )
                cursor = headers["Slicewatch-Next"]
            time.sleep(0.02)

    for work in (send, follow):
        threading.Thread(target=work, daemon=True).start()
    if not until(lambda: len(alerted) > 30, 30):
        raise CannotRun("the cluster gave no alerts at its start")
    with delay.open("r+b") as file:
        file.write(struct.pack("q", SYNC_MS))
    began = time.time()
    slow = next(
        node["id"] for node in lab.status(0)["nodes"] if node["endpoint"].endswith(str(PORT + 2))
    )
    time.sleep(30)
    holds_a_log = []
    while time.time() < began + 96:
        status = lab.status(0)
        holds_a_log.append(
            any(slow in log["nodes"] for log in (*status["lanes"], status["verdict_log"]))
        )
        time.sleep(1)
    stop.set()
    late = sorted(
        alerted.get(name, time.time()) - at
        for name, at in list(happened.items())
        if 30 < at - began < 90
    )
    logs = "".join(log.read_text() for log in lab.folder.glob("?.log"))
    p99 = late[len(late) * 99 // 100]
    share = sum(holds_a_log) / len(holds_a_log)
    return share < 0.25 or p99 <= 2, (
        f"30 to 90 s after the disk became slow, it held a log {share:.0%} of the time, and "
        f"logs had left it {logs.count('one disk is slow')} times. "
        f"Alerts took {late[len(late) // 2]:.1f} s at the median and {p99:.1f} s at p99"
    )


main(scenario)
