"""Starts bench/pinned for the scripts beside it, and follows what it prints."""

import contextlib
import json
import os
import pathlib
import re
import signal
import subprocess
import threading
import time
import urllib.request

PINNED = pathlib.Path(__file__).with_name("pinned")
PERIOD_S = 5
PROMPT_MS = 2000
VERDICTS = "passed refused false_alerts missing_alerts unjudged_alerts inconclusive".split()


def ask(path):
    """Returns the first node's answer, or an empty one if it gives none."""
    url = f"http://127.0.0.1:{os.environ.get('PORT', 7400)}/v1/{path}"
    with contextlib.suppress(OSError), urllib.request.urlopen(url, timeout=5) as answer:
        return json.load(answer)
    return {}


def add_java_options(*options):
    """For the nodes and the load of the runs that follow."""
    os.environ["SLICEWATCH_JAVA_OPTS"] = " ".join([os.getenv("SLICEWATCH_JAVA_OPTS", ""), *options])


def logging_pauses(folder):
    return f"-Xlog:async -Xlog:safepoint:file={folder}/%p.pauses:timemillis"


def print_pauses(folder, nodes, start, end):
    """Prints the longest times for which the JVMs of the nodes, and of the load, stood still."""
    pauses = {"nodes": [], "load": []}
    for file in pathlib.Path(folder).glob("*.pauses"):
        for at, total_ns in re.findall(r"\[(\d+)ms].*Total: (\d+) ns", file.read_text()):
            if start < int(at) < end:
                whose = "nodes" if int(file.stem) in nodes else "load"
                pauses[whose].append((int(total_ns) / 1e6, (int(at) - start) / 1000))
    for whose, each in pauses.items():
        longest = (f"{ms:.0f} at {at:.1f} s" for ms, at in sorted(each, reverse=True)[:4])
        print(f" longest pauses of the {whose}:", ", ".join(longest))


class Run:
    """One run on a fresh cluster. Leaving its `with` ends the nodes and the load."""

    def __init__(self, arguments, **variables):
        self.started = None
        """The time of the load's first event, once it has played for a period."""
        self.killed = None
        self.server_cores = 0
        self.nodes = []
        """The nodes' process IDs."""
        self.cluster = self.spare_cores = None
        """With NO_LOAD, once the nodes are up."""
        self.p99_ms = {}
        """By the second at which a period ended: the worst load process's, or 0 with no alert."""
        self.result = {}
        self.other_lines = []
        # Unless the signal becomes an exception, nobody ends the run.
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        self.process = subprocess.Popen(
            [PINNED, *map(str, arguments)],
            env=variables | os.environ,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            start_new_session=True,
        )
        self._reader = threading.Thread(target=self._read, daemon=True)
        self._reader.start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGCONT)
            os.killpg(self.process.pid, signal.SIGTERM)
        self.process.wait()
        self._reader.join()

    def _read(self):
        for line in self.process.stdout:
            if period := re.search(r"(\d+) s .* p99 (\d+) ms.*within \d+ ms *(.*)", line):
                second = int(period[1])
                self.started = min(self.started or time.time(), time.time() - second)
                end = second - second % PERIOD_S
                self.p99_ms = self.p99_ms | {end: max(self.p99_ms.get(end, 0), int(period[2]))}
                self.other_lines += filter(None, [period[3]])
            elif line.startswith("{"):
                self.result = json.loads(line)
            elif nodes := re.match(r"nodes have (\d+) cores, as processes (.*)", line):
                self.server_cores = int(nodes[1])
                self.nodes = [int(word) for word in nodes[2].split()]
            elif idle := re.match(r"the cluster is at (\S+), and leaves cores (\S+)", line):
                self.spare_cores, self.cluster = idle[2], idle[1]
            elif line.startswith("killed the last node"):
                self.killed = time.time()
            elif "servers use" not in line:
                self.other_lines.append(line.strip())

    def is_running(self):
        return self.process.poll() is None

    def second(self):
        """Returns the load's age, or 0 in its first period."""
        return time.time() - self.started if self.started else 0

    def wait_until(self, second):
        """Waits for an age of the load, and returns whether it is still running."""
        while self.is_running() and self.second() < second:
            time.sleep(0.02)
        return self.is_running()

    def signal_nodes(self, number, nodes=slice(None)):
        for pid in self.nodes[nodes]:
            os.kill(pid, number)

    def figures(self, names):
        return " ".join(f"{name}={self.result[name]}" for name in names if name in self.result)

    def p99_line(self):
        return "p99 by 5 s " + " ".join(f"{ms / 1000:.3g}" for ms in self.p99_ms.values())

    def trouble(self):
        """Returns the last different lines that are neither figures nor the version."""
        return "\n".join(list(dict.fromkeys(self.other_lines))[1:][-12:])
