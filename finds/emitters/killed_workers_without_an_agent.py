#!/usr/bin/env python3
"""Without an agent, another emitter sends what killed workers left, exactly once.

Python and Node workers each emit numbered events, and are killed straight after the last. Their
parent is in Python. One rule checks the numbers, and the other reports each worker's last event.

control: the workers close their emitters first.
"""

import time

from rig import CONTROL, run

RULES = """
event tick(worker: key, n: int)
event last(worker: key)
rule counts per worker { var next: int = 0 state start {
  on tick if n != next set next = n + 1 fail f"{n} in place of {next}"
  on tick set next = n + 1 } }
rule ends per worker { state start { on last fail "ended" } }
"""

NODE = """
const { Emitter } = require(process.argv[1]);
const [worker, count, closes] = process.argv.slice(2);
const cluster = process.env.SLICEWATCH_CLUSTER;
const emitter = new Emitter('app', { events: ['tick', 'last'], cluster });
emitter.waitUntilWatched(20000).then(() => {
  for (let n = 0; n < count; n++) emitter.emit('tick', { worker, n });
  emitter.emit('last', { worker });
  if (closes === 'True') emitter.close(20000);
  process.kill(process.pid, 'SIGKILL');
});
"""

APP = """
import os, subprocess, sys
import slicewatch
emitter = slicewatch.Emitter("app", ["tick", "last"], cluster=os.environ["SLICEWATCH_CLUSTER"])
node = os.path.abspath(slicewatch.__path__[0] + "/../../node")
assert emitter.wait_until_watched(20)
for count in range(1, 20000, 2000):
    if os.fork() == 0:
        emitter.wait_until_watched(20)
        for n in range(count):
            emitter.emit("tick", {"worker": f"py{count}", "n": n})
        emitter.emit("last", {"worker": f"py{count}"})
        if sys.argv[2] == "True":
            emitter.close(20)
        os.kill(os.getpid(), 9)
    os.wait()
    subprocess.run(["node", "-e", sys.argv[1], node, f"js{count}", str(count), sys.argv[2]])
print("closed:", emitter.close(60))
"""


def test(rig):
    rig.up(RULES)
    print(rig.await_output(rig.python(APP, NODE, CONTROL), "closed:", 300))
    time.sleep(8)
    found = [(each["rule"], each["verdict"]) for each in rig.verdicts()]
    ends = found.count(("ends", "violation"))
    return ends == len(found) == 20, f"{ends} of 20 last events, among {len(found)} verdicts"


run(test)
