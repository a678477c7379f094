#!/usr/bin/env python3
"""A backtest of the rules in force gives the stored violations, and no wrong clock makes a false
one.

The cluster is founded while the nodes' wall clocks are 20 s fast, and they are then put right.
An order is due in 10 s by the true clock, and ships after 2 s. Control: the clocks are right
throughout. Needs `cc`.
"""

import subprocess
import time

from rig import CONTROL, brief, cluster, need, run, say, standing

FAST_CLOCK = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
int clock_gettime(clockid_t id, struct timespec *now) {
  static int (*real)(clockid_t, struct timespec *);
  static volatile char *ahead;
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  if (!ahead) ahead = mmap(0, 1, PROT_READ, MAP_SHARED, open(getenv("AHEAD"), O_RDONLY), 0);
  int result = real(id, now);
  if (id == CLOCK_REALTIME) now->tv_sec += *ahead;
  return result;
}"""
RULES = """event ordered(order: new key, due_ms: int)
event shipped(order: key)
rule in_time per order {
  var due: int = 0
  state start { on ordered set due = due_ms * 1ms -> open }
  state open  { on shipped -> done
                at due fail "not shipped in time" -> done }
}"""


def set_fast(c):
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", c.folder / "fast.so", c.file("fast.c", FAST_CLOCK)],
        check=True,
    )
    c.node_env = {
        "LD_PRELOAD": str(c.folder / "fast.so"),
        "AHEAD": str(c.file("ahead", chr(0 if CONTROL else 20))),
    }


def main():
    with cluster(before=set_fast) as c:
        with open(c.folder / "ahead", "r+b") as ahead:
            ahead.write(b"\0")
        c.must("retention", "--keep-events", "1h")
        c.apply(RULES)
        time.sleep(12)
        say(c.status()["warnings"])
        c.send({"event": "ordered", "order": "o1", "due_ms": int(time.time() * 1000) + 10_000})
        time.sleep(2)
        c.send({"event": "shipped", "order": "o1"})
        time.sleep(4)
        stored = c.verdicts()
        need(not standing(stored), "the cluster itself gave a violation")
        done, false = c.backtest()
        return (
            not false,
            f"the cluster stored {[brief(v)[:70] for v in stored]}; the backtest exits with "
            f"{done.returncode} and gives {[brief(v) for v in false]}",
        )


run(main)
