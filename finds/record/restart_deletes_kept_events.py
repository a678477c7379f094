#!/usr/bin/env python3
"""Each accepted event is kept on two nodes until its age or the room says otherwise, and
restarts lose nothing.

A cluster that keeps events for a day accepts 60. Each node in turn then gets SIGTERM, once
`can-stop` allows it, and is started again on its own folder. `events` must still print all 60,
and no node's `state/kept` may shrink. By default one sync at each start, that of `state/clock`,
takes 6 s. With `rules` there is no fault at all: the cluster has 2,000 rules that were edited
ten times, and up to nine restarts are tried. `control` has two rules and no stall.
"""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

from rig import CASE, CONTROL, run, wait_for

RULES = 2000 if CASE and not CONTROL else 1
ONE_SLOW_SYNC = """
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int done;
static int slowly(long call, int file) {
  char link[40], name[4096] = {0};
  sprintf(link, "/proc/self/fd/%d", file);
  if (!done && readlink(link, name, 4095) > 0 && strstr(name, "/state/clock")) done = 1, sleep(6);
  return syscall(call, file);
}
int fsync(int file) { return slowly(SYS_fsync, file); }
int fdatasync(int file) { return slowly(SYS_fdatasync, file); }
"""


def rules(edition):
    text = (
        "event pay(card: key, note: text)\nrule pays per card "
        f'{{ state start {{ on pay if note == "" fail "{edition}" }} }}\n'
    )
    for n in range(RULES):
        text += f"event a{n}(k: key)\nevent b{n}(k: key)\nevent c{n}(k: key)\n"
        text += (
            f"rule r{n} per k "
            f"{{ expect a{n} followed by b{n} or c{n} within 30s, never both for 3m }}\n"
        )
    return text


def steps(cluster):
    def printed():
        result = cluster.command("events", "pays", "card=c", "--json")
        return sum("event" in json.loads(line) for line in result.stdout.splitlines()), result

    def kept(n):
        return {
            path: path.stat().st_size
            for path in Path(cluster.folder, f"n{n}", "state", "kept").glob("*")
        }

    library = f"{cluster.folder}/slow.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", library, "-xc", "-"],
        input=ONE_SLOW_SYNC,
        text=True,
        check=True,
    )
    environment = {**os.environ, "LD_PRELOAD": library} if not CASE and not CONTROL else None
    cluster.command("retention", "--keep-events", "24h").check_returncode()
    for edition in range(10 if RULES > 1 else 1):
        cluster.apply(rules(edition))
    time.sleep(3)
    for n in range(60):
        cluster.post(
            {"event": "pay", "source": f"till-{n}", "card": "c", "note": os.urandom(10_000).hex()}
        )
    wait_for(lambda: printed()[0] == 60, 30, "the events to be kept")
    shrunk, end = [], time.monotonic() + 150
    for n in [0, 1, 2] * (3 if RULES > 1 else 1):
        wait_for(lambda: cluster.must("GET", "/v1/nodes/can-stop", node=n)["safe"], 60, "can-stop")
        cluster.stop(n, signal=signal.SIGTERM)
        before = kept(n)
        cluster.start(n, environment=environment)
        wait_for(lambda: cluster.call("GET", "/readyz", node=n)[0] == 200, 60, "the node to return")
        cluster.settle()
        if gone := before.keys() - kept(n).keys():
            shrunk.append(
                f"n{n} deleted {len(gone)} of {len(before)} files, "
                f"{sum(map(before.get, gone))} bytes"
            )
        if RULES > 1 and (shrunk or time.monotonic() > end):
            break
    count, result = printed()
    return (
        count == 60 and not shrunk,
        f"`events` prints {count} of 60, and exits with {result.returncode}. {shrunk}",
    )


run(steps)
