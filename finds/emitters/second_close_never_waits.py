#!/usr/bin/env python3
"""Without an agent, `close(limit)` waits until all is sent, and is false only if that passes.

A Python job (or, with `node`, a Node one) ends while it is cut off for 8 s. Its `close()` is
false after 5 s, so it calls `close` again with a minute. That is false at once, the exit waits
for nothing either, and its events are lost.

control: the first `close` has the minute.
"""

import time

from rig import CASE, CONTROL, run, violations

RULES = """
event charged(order: key)
rule once per order { expect charged at most once in any 1m }
"""

PYTHON = """
import os, sys, time
from slicewatch import Emitter
emitter = Emitter("job", ["charged"], cluster=os.environ["SLICEWATCH_CLUSTER"])
assert emitter.wait_until_watched(20)
print("watched")
input()
emitter.emit("charged", {"order": "o1"})
emitter.emit("charged", {"order": "o1"})
if sys.argv[1] == "True" or not emitter.close():
    began = time.monotonic()
    print(f"close(60 s) gave {emitter.close(60)} after {time.monotonic() - began:.1f} s")
"""

NODE = """
const { Emitter } = require(process.env.CLIENT_JS);
const emitter = new Emitter('job', { events: ['charged'], cluster: process.env.SLICEWATCH_CLUSTER });
emitter.waitUntilWatched(20000).then(() => console.log('watched'));
process.stdin.once('data', () => {
  emitter.emit('charged', { order: 'o1' });
  emitter.emit('charged', { order: 'o1' });
  if (process.argv[1] === 'True' || !emitter.close()) {
    const began = Date.now();
    console.log(`close(60 s) gave ${emitter.close(60000)} after ${(Date.now() - began) / 1000} s`);
  }
  process.stdin.destroy();
});
"""  # noqa: E501


def test(rig):
    rig.up(RULES)
    if CASE == "node":
        app = rig.start("node", "-e", NODE, CONTROL, group=5000)
    else:
        app = rig.python(PYTHON, CONTROL, group=5000)
    rig.await_output(app, "watched")
    rig.cut(5000)
    rig.tell(app)
    time.sleep(8)
    rig.heal()
    said = [line for line in rig.await_output(app, "gave", 70).splitlines() if "gave" in line][0]
    time.sleep(4)
    found = len(violations(rig.verdicts()))
    return found == 1, f"{said}; the double charge has {found} violations"


run(test)
