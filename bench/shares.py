#!/usr/bin/env python3
"""Says what nodes' cores and threads did for a while, from /proc.

  shares.py SECONDS PID...      Prints the tables for nodes that are running.

See docs/contributing/benchmark.md.
"""

import collections
import contextlib
import os
import pathlib
import re
import sys
import time

TICK_S = 1 / os.sysconf("SC_CLK_TCK")
CORE_TIMES = "user nice system idle iowait irq softirq steal".split()

Thread = collections.namedtuple("Thread", "pid kind user system running queued turns")


def kind_of(name):
    return re.sub(r"^(GC|G1|VM|Z).*", "gc", re.sub(r"^C[12].*", "jit", re.split("[ #-]", name)[0]))


def threads_of(pids):
    """Returns each thread's totals by its ID. Times are in seconds."""
    threads = {}
    for pid in pids:
        for task in pathlib.Path(f"/proc/{pid}").glob("task/*"):
            with contextlib.suppress(OSError):  # The thread has ended.
                name, rest = re.match(r"\d+ \((.*)\) (.*)", (task / "stat").read_text()).groups()
                user, system = (int(word) * TICK_S for word in rest.split()[11:13])
                running, queued, turns = map(int, (task / "schedstat").read_text().split())
                threads[task.name] = Thread(
                    pid, kind_of(name), user, system, running / 1e9, queued / 1e9, turns
                )
    return threads


def core_times(cores):
    """Returns the seconds that some cores have spent in each of the kernel's states."""
    times = collections.Counter()
    for name, *words in map(str.split, pathlib.Path("/proc/stat").read_text().splitlines()):
        if name[:3] == "cpu" and name[3:].isdigit() and int(name[3:]) in cores:
            times.update({state: int(word) * TICK_S for state, word in zip(CORE_TIMES, words)})
    return times


class Sample:
    def __init__(self, pids):
        self.at = time.time()
        self.threads = threads_of(pids)
        self.cores = set().union(*map(os.sched_getaffinity, pids))
        self.core_times = core_times(self.cores)

    def since(self, earlier):
        """Returns what each thread has done since an earlier sample, for each second."""
        seconds = self.at - earlier.at
        nothing = Thread(0, "", 0, 0, 0, 0, 0)
        return [
            Thread(*now[:2], *((a - b) / seconds for a, b in zip(now[2:], then[2:])))
            for now, then in ((t, earlier.threads.get(i, nothing)) for i, t in self.threads.items())
        ]


def total(threads, field, **wanted):
    chosen = (t for t in threads if all(getattr(t, key) == is_ for key, is_ in wanted.items()))
    return sum(getattr(thread, field) for thread in chosen)


def print_shares(first, last):
    threads = last.since(first)
    times = last.core_times - first.core_times
    shares = (f"{state} {100 * s / times.total():.1f}" for state, s in times.most_common())
    print(f"% of {len(last.cores)} cores:", *shares)
    pids = dict.fromkeys(thread.pid for thread in threads)
    print("cores by node:", *(f"{total(threads, 'running', pid=pid):.2f}" for pid in pids))
    print("threads: cores user/kernel/waiting for one, wake-ups a second, busiest")
    kinds = {thread.kind: total(threads, "running", kind=thread.kind) for thread in threads}
    for kind in sorted(kinds, key=kinds.get, reverse=True)[:8]:
        cores = (f"{total(threads, how, kind=kind):.2f}" for how in ("user", "system", "queued"))
        busiest = max(thread.running for thread in threads if thread.kind == kind)
        print("", kind, "/".join(cores), f"{total(threads, 'turns', kind=kind):.0f} {busiest:.2f}")


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    PIDS = [int(word) for word in sys.argv[2:]]
    FIRST = Sample(PIDS)
    time.sleep(float(sys.argv[1]))
    print_shares(FIRST, Sample(PIDS))
