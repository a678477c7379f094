#!/usr/bin/env python3
"""No clock that stops makes a false violation, or hides a true one.

A Python emitter without an agent (or, with `node`, a Node one) is cut off. It ships one order in
time, and is paid for another. Its host is then suspended for 5 s: the process is stopped, and a
preloaded library keeps its CLOCK_MONOTONIC from counting that time. The link returns. The events
from before the suspension get times from after it, with a bound of milliseconds.

control: the process is stopped just as long, but its clock runs on.
"""

import os
import signal
import struct
import subprocess
import time

from rig import CASE, CONTROL, run, standing, violations

RULES = """
event paid(order: key)
event shipped(order: key)
rule ships per order { expect paid followed by shipped within 4s }
"""

CLOCK = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#define REAL(name) ((__typeof__(&name)) dlsym(RTLD_NEXT, #name))
static long stopped_s(void) {
  static volatile long *word;
  if (!word) word = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("STOPPED"), O_RDONLY | O_CLOEXEC), 0);
  return *word;
}
static struct timespec later(const struct timespec *t) {
  return (struct timespec){t->tv_sec + (t->tv_sec < 1000000000 ? stopped_s() : 0), t->tv_nsec};
}
int clock_gettime(clockid_t id, struct timespec *t) {
  int result = REAL(clock_gettime)(id, t);
  if (id == CLOCK_MONOTONIC || id == CLOCK_MONOTONIC_COARSE || id == CLOCK_MONOTONIC_RAW) t->tv_sec -= stopped_s();
  return result;
}
int sem_clockwait(sem_t *s, clockid_t id, const struct timespec *t) {
  struct timespec until = later(t);
  return REAL(sem_clockwait)(s, id, &until);
}
int pthread_cond_timedwait(pthread_cond_t *c, pthread_mutex_t *m, const struct timespec *t) {
  struct timespec until = later(t);
  return REAL(pthread_cond_timedwait)(c, m, &until);
}
"""  # noqa: E501

PYTHON = """
import os, sys
from slicewatch import Emitter
emitter = Emitter("shop", ["paid", "shipped"], cluster=os.environ["SLICEWATCH_CLUSTER"])
assert emitter.wait_until_watched(20)
print("watched")
for line in sys.stdin:
    emitter.emit(line.split()[0], {"order": line.split()[1]})
"""

NODE = """
const { Emitter } = require(process.env.CLIENT_JS);
const emitter = new Emitter('shop', { events: ['paid', 'shipped'], cluster: process.env.SLICEWATCH_CLUSTER });
emitter.waitUntilWatched(20000).then(() => console.log('watched'));
require('readline').createInterface({ input: process.stdin })
  .on('line', (line) => emitter.emit(line.split(' ')[0], { order: line.split(' ')[1] }));
"""  # noqa: E501


def test(rig):
    library, stopped = rig.folder / "clock.so", rig.shm / "stopped"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", library, "-xc", "-", "-ldl"],
        input=CLOCK,
        text=True,
        check=True,
    )
    stopped.write_bytes(bytes(8))
    rig.up(RULES)
    host = dict(group=5000, LD_PRELOAD=str(library), STOPPED=str(stopped))
    app = rig.start("node", "-e", NODE, **host) if CASE == "node" else rig.python(PYTHON, **host)
    rig.await_output(app, "watched")
    rig.tell(app, "paid in-time")
    time.sleep(0.7)
    rig.cut(5000)
    time.sleep(0.7)
    rig.tell(app, "shipped in-time")
    rig.tell(app, "paid too-late")
    time.sleep(0.3)
    os.kill(app.pid, signal.SIGSTOP)
    time.sleep(5.05)
    with stopped.open("r+b") as file:
        file.write(struct.pack("q", 0 if CONTROL else 5))
    rig.heal()
    os.kill(app.pid, signal.SIGCONT)
    time.sleep(2.5)
    rig.tell(app, "shipped too-late")
    time.sleep(7)
    verdicts = rig.verdicts()
    blamed = [v["binding"]["order"] for v in standing(verdicts)]
    doubts = len(verdicts) - len(violations(verdicts))
    is_right = "in-time" not in blamed and ("too-late" in blamed or doubts > 0)
    return (
        is_right,
        f"violations for {blamed}, where only 'too-late' broke the rule; {doubts} inconclusive",
    )


run(test)
