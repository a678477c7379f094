#!/usr/bin/env python3
"""Dismissing an overflow ends its doubt from then on, and reports nothing from before.

20 holds are all captured in time, but the source of captures overflows. The timeouts are suspects.
The operator then dismisses the mass loss, by the command in its verdict. No violation may follow.

The source is a Java emitter, or with `http` a bridge. It is cut off for longer than the source
wait, and only then tells of its overflow. In `control` it gets through at once.
"""

import os
import pathlib
import re
import subprocess

from rig import CASE, CONTROL, GROUP, run, wait_for
from sources import Bridge, catch_up, standing, stored

RULES = """
event hold(hold: key)
event capture(hold: key)
rule settled per hold { expect hold followed by capture within 5s }
"""
APP = 9


def start_emitter(cluster):
    lib = cluster.launcher.parent.parent / "lib"
    jars = [str(jar) for name in ("emitter", "wire") for jar in lib.glob(f"slicewatch-{name}-*")]
    app = subprocess.Popen(
        ["java", "-cp", ":".join(jars), pathlib.Path(__file__).with_name("Captures.java")],
        env={**os.environ, "SLICEWATCH_CLUSTER": cluster.addresses},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        group=GROUP + APP,
    )
    cluster.others.append(app)
    app.stdout.readline()
    return app


def steps(cluster):
    def are_suspected():
        return sum(bool(v.get("suspect")) for v in stored(cluster)) >= 20

    cluster.apply(RULES)
    shop, pay = Bridge(cluster, "shop", "hold"), Bridge(cluster, "pay", "capture")
    app = None if CASE == "http" else start_emitter(cluster)
    if not app:
        pay.promise()
    start, holds = shop.promise(), [f"h{n}" for n in range(98_500, 100_000)]
    shop.send([{"event": "hold", "hold": hold, "time": start} for hold in holds[-20:]])
    if app:
        cluster.cut([APP], cluster.nodes)
        print(file=app.stdin, flush=True)
        if int(app.stdout.readline()) > start // 1_000_000 + 4500:
            raise RuntimeError("the captures were too slow")
    if not CONTROL:
        wait_for(are_suspected, 90, "the silence to become a gap")
    if app:
        cluster.heal()
        print(app.communicate(timeout=90)[0].strip())
    else:
        lost = {"event": "capture", "time": start + 900_000_000, "lost": True}
        pay.send([{**lost, "hold": hold} for hold in holds])
    wait_for(are_suspected, 60, "the suspects")
    catch_up(cluster)
    losses = [verdict for verdict in stored(cluster) if verdict.get("lost_events")]
    if standing(cluster) or not losses:
        raise RuntimeError("the overflow was not reported as expected")
    for loss in losses:
        print(loss["message"], loss["gaps"][0]["cause"])
        gap = re.search(r"`slicewatch gaps dismiss (\w+)`", loss["reason"])[1]
        cluster.must("POST", "/v1/gaps/dismiss", {"gap": gap})
    catch_up(cluster)
    false = standing(cluster)
    return not false, f"{len(false)} of 20 holds that were captured in time are violations"


run(steps, options=["--source-wait", "15s"])
