#!/usr/bin/env python3
"""Promised: a trace gives the same verdicts in every format, and a mangled key is an error.

A capture's key has been through a Java double, and has lost its last digit. `check` must refuse it.
With `control` the events are not wrapped.
"""

import subprocess

from rig import CONTROL, run


def test(rig):
    rules = rig.folder / "test.rules"
    rules.write_text("""event hold(id: key) event capture(id: key)
      rule captured per id { expect hold followed by capture within 3s }""")
    events = ['{"event":"hold","time":1799056800,"id":12345678901234567}',
              '{"event":"capture","time":1799056801,"id":1.2345678901234568E16}']
    done = subprocess.run(
        ["./slicewatch", "check", rules, "--events=-", "--until=1799056900",
         *["--events-in=data"] * (not CONTROL)], capture_output=True, text=True,
        input="\n".join(event if CONTROL else '{"data":%s}' % event for event in events))
    return done.returncode == 2, f"status {done.returncode}: {(done.stdout + done.stderr)[:150]!r}"


run(test)
