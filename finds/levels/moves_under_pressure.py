"""Totals, windows and a hot parent's children stay exact while shards move, split and merge.

Usage: moves_under_pressure.py STEP,STEP,... SEED HOLDS_A_SECOND MEMORY
The steps are those of examples_through_an_upgrade.py, and:

  rate-N, wait-N  Sets each source's holds a second, or waits so many seconds
  move            Waits up to 40 s for a split or merge to start, so that the next fault meets it
  full, all-full  One disk, or each, has no room for 15 s. It needs $DISK, a size for tmpfs

The emitters are those of $RELEASED, and so are the first nodes if a step upgrades them.
$OPEN holds of each source are open at a time, $PAD lengthens keys, and $SHARDS founds the cluster.
"""

import collections
import os
import pathlib
import re
import subprocess
import threading
import time

import examples_through_an_upgrade as upgrade
from examples_through_an_upgrade import load

RULES = """
event hold(account: key, hold: key, card: key, n: int)
event capture(account: key, hold: key, n: int)
event flip(account: key)
rule flips per account, hold {
  state start { on hold -> even  on capture fail "lost" }
  state even { on flip -> odd  on hold fail "twice"
               on capture if n == 0 fail "even"  on capture -> done }
  state odd { on flip -> even  on hold fail "twice"
              on capture if n == 0 fail "odd"  on capture -> done } }
rule total per card { var seen: int = 1
  state start { on hold if n == 0 set seen = seen + 1 fail f"{seen}"
                on hold set seen = seen + 1 } }
rule recent per card { window seen = count(hold) in any 1d
  state start { on hold if n == 0 fail f"{seen}" } }
"""
setting = os.environ.get


def prepare(cluster):
    upgrade.prepare(cluster)
    if not any("up" in step for step in load.FAULTS):
        upgrade.builds.update(dict.fromkeys(range(3), cluster.new))
    for node in range(3 if setting("DISK") else 0):
        words = "mount", "--mkdir", "-t", "tmpfs", "-o", f"size={setting('DISK')}", "disk"
        subprocess.run([*words, cluster.folder / f"n{node}"], check=True)


def steps(cluster):
    folder = cluster.folder

    def set_rate(rate):
        (folder / "next").write_text(rate)
        (folder / "next").rename(folder / "rate")

    def logged(pattern):
        return [m for log in folder.glob("n?.log") for m in re.findall(pattern, log.read_text())]

    def moves():
        return collections.Counter(logged(r"\b(split|cut|merge) shards? "))

    def watch():
        while not time.sleep(15):
            code, status = cluster.call("GET", "/v1/status", node=0)
            load.say(f"  {code == 200 and [wait['reason'] for wait in status['waits']]}")

    load.say(folder)
    threading.Thread(target=watch, daemon=True).start()
    cluster.apply(RULES, fresh=True)
    set_rate(load.RATE)
    jars = ":".join(map(str, pathlib.Path(setting("RELEASED")).glob(".build/*/lib/slicewatch-*")))
    for name in "ab":
        words = ["java", "-Xmx128m", "-cp", jars, pathlib.Path(__file__).with_name("Holds.java")]
        words += [name, folder / "rate", setting("OPEN", "100000"), setting("PAD", "0")]
        cluster.others.append(subprocess.Popen(
            words, env=dict(os.environ, SLICEWATCH_CLUSTER=cluster.addresses),
            stdout=open(folder / f"{name}.true", "w"), stderr=open(folder / f"{name}.err", "w")))
    for step in load.FAULTS:
        kind, _, number = step.partition("-")
        if kind == "rate":
            set_rate(number)
        elif kind == "wait":
            time.sleep(int(number))
        elif kind == "move":
            before, end = moves(), time.monotonic() + 40
            while moves() == before and time.monotonic() < end:
                time.sleep(0.1)
            load.say(f"started: {dict(moves() - before)}")
            time.sleep(load.DICE.random())
        elif step.endswith("full"):
            nodes = load.DICE.sample(range(3), 3 if kind == "all" else 1)
            load.say(f"full {nodes}")
            for _ in range(75):
                for node in nodes:
                    subprocess.run(f"cat /dev/zero >> {folder}/n{node}/filler 2>&-", shell=True)
                time.sleep(0.2)
            for node in nodes:
                (folder / f"n{node}/filler").unlink()
        else:
            upgrade.fault(cluster, [], step)
    set_rate("0")
    load.wait_for(lambda: None not in [app.poll() for app in cluster.others], 240, "the close")
    true = collections.Counter(
        line for name in "ab" for line in (folder / f"{name}.true").read_text().splitlines())
    for _ in range(12):
        time.sleep(5)
        told = collections.Counter(
            f"{v['rule']} {[*v['binding'].values()][-1].rstrip('x')} {v['message']}"
            if v["verdict"] == "violation" else v["reason"] for v in cluster.verdicts())
        if told == true:
            break
    ends = [(folder / f"{name}.err").read_text().splitlines()[-1] for name in "ab"]
    wrong = {
        "false": [*(told - true)],
        "missing": [*(true - told)],
        "errors": logged(".* ERROR .*"),
        "stopped": [node for node, process in cluster.nodes.items() if process.poll() is not None],
        "not accepted": [end for end in ends if not end.endswith("ACCEPTED")],
    }
    wrong = {kind: (len(some), some[:4]) for kind, some in wrong.items() if some}
    return not wrong, f"{wrong}; {ends}, {true.total()} true violations, {dict(moves())}"


load.run(steps, prepare, options=["--shards", setting("SHARDS")] if setting("SHARDS") else [])
