"""A running `slicewatch kafka` goes on after a restore, or at least ends, so that no false
violation follows.

Holds come from a Java emitter, and their captures from Kafka. All nodes are lost. 35 s later a
new cluster is founded at the old addresses, and given the backup. As under any supervisor, the
command is started again if it exits.
Control: the operator restarts the command before the restore.
"""

import time

from lab import CONTROL, NEW, RULES, judge, need, run, say, until


def test(lab):
    broker = lab.broker()
    lab.found(3, RULES)
    words = [
        NEW / "slicewatch",
        "kafka",
        "pay",
        "--bootstrap-server",
        broker,
        "--cluster",
        lab.address(),
        "--max-delay",
        "1s",
        "--types",
        "capture",
    ]
    relay = lab.spawn("relay", *words)
    need(until(lambda: "ready" in lab.log("relay"), 60), lab.log("relay"))
    lab.java("hold", ["k"])
    time.sleep(10)
    before = judge(lab.verdicts(), ["k"])["k"]
    need("false" not in before, before)
    need(lab.cli("backup", lab.folder / "sw.backup")[0] == 0, "no backup")
    lab.kill()
    lab.wipe(0, 1, 2)
    time.sleep(35)
    lab.found(3, None)
    if CONTROL:
        relay.terminate()
        relay.wait()
    if until(lambda: relay.poll() is not None, 5):
        relay = lab.spawn("relay2", *words)
        need(until(lambda: "ready" in lab.log("relay2"), 60), lab.log("relay2"))
    need(lab.cli("restore", lab.folder / "sw.backup")[0] == 0, "no restore")
    since = time.time() + 8
    time.sleep(35)
    seen = judge(lab.verdicts(), ["k"], since, time.time() - 8)["k"]
    sources = [source["name"] for source in lab.get("/v1/sources")["sources"]]
    say("status:", lab.waits(), lab.status()["warnings"])
    return (
        "false" not in seen and "found" in seen,
        f"verdicts {seen}; sources {sources}; the command last logged: "
        f"{lab.log('relay').splitlines()[-1][25:]}",
    )


run(test)
