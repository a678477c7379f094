"""Runs async-profiler in nodes, and prints their call tree, for the scripts beside it."""

import collections
import os
import pathlib
import re
import subprocess
import sys
import zipfile

PROFILER = "tools.profiler:async-profiler:4.6"
INTERVAL_NS = 2_000_000
START = f"start,event=cpu,interval={INTERVAL_NS}"


def fetch_profiler(folder):
    copy = ["dependency:copy", f"-Dartifact={PROFILER}", f"-DoutputDirectory={folder}"]
    subprocess.run(["mvn", "-q", *copy], cwd=folder, check=True, stdout=sys.stderr)
    machine = {"x86_64": "x64", "aarch64": "arm64"}[os.uname().machine]
    with zipfile.ZipFile(next(folder.glob("*.jar"))) as jar:
        return jar.extract(f"linux-{machine}/libasyncProfiler.so", folder)


def command(pids, library, folder, words):
    """Gives the profiler in each node a command, and returns the files that they will write."""
    files = [folder.absolute() / f"{index}.collapsed" for index in range(len(pids))]
    calls = []
    for pid, file in zip(pids, files):
        jcmd = pathlib.Path(f"/proc/{pid}/exe").resolve().with_name("jcmd")
        load = ["JVMTI.agent_load", library, f'"{words},threads,ann,collapsed,file={file}"']
        calls.append(subprocess.Popen([jcmd, str(pid), *load], stdout=subprocess.DEVNULL))
    for call in calls:
        call.wait()
    return files


def read_stacks(files):
    """Counts the samples by stack. A stack starts with the kind of its thread."""
    stacks = collections.Counter()
    for file in files:
        for line in file.read_text().splitlines():
            stack, count = line.rsplit(" ", 1)
            thread, *frames = stack.split(";")
            names = (re.sub(r"^.*/|_\[.]$", "", name) for name in frames if "$$Lambda" not in name)
            stacks[re.split("[ #-]", thread[1:])[0], *names] += int(count)
    return stacks


def print_tree(stacks, scale, least_ns, depth=0, indent=""):
    """Leaves out a function that only calls one other."""
    children = collections.defaultdict(dict)
    for stack, count in stacks.items():
        if len(stack) > depth:
            children[stack[depth]][stack] = count
    for name, below in sorted(children.items(), key=lambda child: -sum(child[1].values())):
        total = sum(below.values())
        if total * scale < least_ns:
            return
        callees = collections.Counter()
        for stack, count in below.items():
            callees.update(dict.fromkeys(stack[depth:][1:2], count))
        is_shown = depth == 0 or max(callees.values(), default=0) < 0.9 * total
        if is_shown:
            print(f"{indent}{total * scale:.0f} {name}")
        print_tree(below, scale, least_ns, depth + 1, indent + " " * is_shown)
