#!/usr/bin/env python3
"""Five answers that differ from what is promised. Each case says what its control leaves out."""

import signal
import subprocess
import tempfile
import time

from rig import CONTROL, PORT, case, cluster, need, run, until


def nodes():
    """A secured node that hears no other names the others. Control: none is paused."""
    with cluster() as c:
        for node in [] if CONTROL else [1, 2]:
            c.nodes[node].send_signal(signal.SIGSTOP)
        time.sleep(5)
        status, body, headers = c.exchange("GET", "/v1/verdicts?from=0")
        named = headers.get("Slicewatch-Nodes")
        return named, f"{status} {body}, Slicewatch-Nodes: {named}"


def tombstone():
    """`check` skips a line that is only `null`. Control: it is the last line, not the first."""
    lines = ["null\n", '{"event":"a","time":"2027-01-04T10:00:00Z","k":"x"}\n']
    with tempfile.NamedTemporaryFile("w", suffix=".rules") as rules:
        print('event a(k: key) rule r per k { state start { on a fail "x" } }', file=rules,
              flush=True)
        done = subprocess.run(["./slicewatch", "check", rules.name, "--events", "-"], text=True,
                              input="".join(lines[::-1] if CONTROL else lines), capture_output=True)
    return done.returncode == 1, f"exit {done.returncode}: {done.stderr}"


def dismiss():
    """Dismissing a mistyped ID is refused. Control: no sender has stated a delay."""
    with cluster() as c:
        c.apply("event a(k: key) rule r per k { expect a at most once in any 1h }")
        if not CONTROL:
            c.send(query="max_delay_ms=10000&types=a")
        time.sleep(15)
        done = c.cli("gaps", "dismiss", "0123456789abcdef")
        return done.returncode == 2, f"exit {done.returncode}: {done.stdout}{done.stderr}"


def replaced():
    """A replaced machine that returns exits with 2. Control: its successor is not running."""
    with cluster() as c:
        c.kill(2)
        (c.folder / "node-2").rename(c.folder / "old")
        c.join(2)
        c.settle()
        if CONTROL:
            c.kill(2)
            need(until(lambda: c.status()["waits"], 30), "the node is not missed")
        tries = [c.cli("node", "--data", c.folder / "old", "--port", PORT + 9, who="node")
                 for _ in range(3)]
        statuses = [done.returncode for done in tries]
        return statuses == [2, 2, 2], f"exits {statuses}: {tries[-1].stderr[-200:]}"


def suspended():
    """A violation that a gap held back comes once the gap proves empty. Control: no suspension."""
    with cluster("--source-wait", "5s") as c:
        c.apply("event a(k: key) event b(k: key) rule r per k { expect a followed by b within 1s }")
        quiet = "source=quiet&incarnation=1&sequence=0&types=b"
        c.send(query=f"{quiet}&promise={c.now_ns()}")
        c.send({"event": "a", "k": "x"})
        need(until(lambda: any("suspect" in v for v in c.verdicts()), 40), "no suspect")
        for verb in [] if CONTROL else ["suspend", "resume"]:
            c.must("rules", verb, "r")
        time.sleep(3)
        c.send(query=quiet + "&close=true")
        return until(c.violations, 20), f"{len(c.violations())} violations"


run(globals()[case("nodes", "tombstone", "dismiss", "replaced", "suspended")])
