#!/usr/bin/env python3
"""Promised: a killed Java process loses nothing if its host has an emitter, and alerts take 2 s.

Six Java services of one user share a host, and five have tokens for another type than the sixth's.
The sixth is killed and restarted three times, and each time plants a failure. With `control` the
five have tokens for all types.
"""

import os
import signal
import time

from rig import CONTROL, eventually, run

RULES = """event hold(id: key) event capture(id: key) event login(id: key)
rule captured per id { expect hold followed by capture within 1s }"""
APP = """public class App { public static void main(String[] a) {
  EventType type = EventType.named(a[0]).key("id");
  Emitter e = Emitter.builder(a[0]).declare(type).connectWait(Duration.ofSeconds(60)).connect();
  System.out.println("started");
  for (Scanner in = new Scanner(System.in); in.hasNext(); )
    e.event(type).set("id", in.next()).emit();
} }"""


def test(rig):
    rig.secure()
    rig.up(RULES)
    for name in ("hold", "login"):
        rig.command("credentials", "issue", "emit", rig.folder / name, "--key",
                    rig.secrets / "node.credentials", *["--types", name] * (not CONTROL))

    def start(name):
        app = rig.java(APP, name, SLICEWATCH_CREDENTIALS=str(rig.folder / name))
        rig.await_output(app, "started")
        return app

    others, app, delays = [start("login") for _ in range(5)], start("hold"), []
    for n in range(3):
        os.killpg(app.pid, signal.SIGKILL)
        app.wait()
        app = start("hold")
        rig.tell(app, f"planted{n}")
        due = time.monotonic() + 1
        eventually(lambda: f"planted{n}" in rig.call("/v1/verdicts?from=0")[1], 45)
        delays.append(round(time.monotonic() - due, 1))
    print(others[0].output()[-400:])
    kinds = [v["verdict"] for v in rig.verdicts()]
    return max(delays) < 4, f"alerts took {delays} s: {kinds}"


run(test)
