#!/usr/bin/env python3
"""Short probes of gaps across changes of rules, side by side. With `kill`, a node restarts."""

import sys
import time

from rig import CASE, run, wait_for
from sources import Bridge, catch_up, stored

TEXT = """
event X_a(k: key)
event X_b(k: key, v: int)
rule X per k { expect X_a followed by X_b if v > 0 within 2s }
"""
LOOKUP = TEXT.replace("X_b(k: key, v: int)", "X_b(k: key) with v from last X_a by k within 9s")
LOOKUP = LOOKUP.replace("X_a(k: key)", "X_a(k: key, v: int)")
CHOSEN = TEXT.replace("v: int)", "v: int) if v < 5")
EDITS = {
    "removed": lambda text: "",
    "bare": lambda text: text.partition("rule ")[0],
    "changed": lambda text: text.replace("2s", "1s"),
    "longer": lambda text: text.replace("2s", "3s"),
    "field": lambda text: text.replace("X_b(k: key", "X_b(z: optional key, k: key"),
    "renamed": lambda text: text.replace("X_b", "X_c").replace("X_c(", 'X_c from "X_b"('),
    "other": lambda text: text.replace("X_b", "X_c"),
    "rekeyed": lambda text: text.replace("k: key", 'j: key from "k"').replace(" k ", " j "),
}


def steps(cluster):
    def apply(texts):
        files = {"main.rules": "".join(text.replace("X", name) for name, text in texts.items())}
        cluster.must("PUT", "/v1/rules", {"files": files, "prune": True, "fresh": fresh})

    def events(kind, keys, at):
        return [{"event": f"{n}_{kind}", "k": k, "v": 1, "time": at} for n in cases for k in keys]

    def bridge(name, kind):
        return Bridge(cluster, name, ",".join(f"{each}_{kind}" for each in cases))

    def count(key):
        return len({v["rule"] for v in stored(cluster) if v["binding"] == {"k": key}})

    bases, fresh = {"plain": TEXT, "lookup": LOOKUP, "chosen": CHOSEN}, "fresh" in sys.argv
    cases = {f"{b}_{e}": (bases[b], EDITS[e](bases[b])) for b in bases for e in EDITS}
    apply({name: texts[0] for name, texts in cases.items()})
    first = (shop := bridge("shop", "a")).promise()
    shop.send(events("a", ["late", "true"], first))
    wait_for(lambda: count("late") == len(cases), 60, "the violations")
    (away := bridge("away", "b")).promise()
    second = (shop := bridge("shop", "a")).promise()
    shop.send(events("a", ["saved", "held"], second))
    wait_for(lambda: count("held") == len(cases), 60, "the suspects")
    apply({name: texts[1] for name, texts in cases.items()})
    if CASE == "kill":
        cluster.kill(1)
        cluster.start(1)
    time.sleep(12)
    newcomer = bridge("newcomer", "b")
    for source, key, at in (newcomer, "late", first), (away, "saved", second):
        source.query = "&".join(w for w in source.query.split("&") if not w.startswith("types"))
        source.send(events("b", [key], at + 500_000_000))
    catch_up(cluster)
    time.sleep(6)
    verdicts, wrong = stored(cluster), {}
    gone = {verdict.get("withdraws") for verdict in verdicts}
    print({v["reason"] for v in verdicts if v.get("withdraws") and v["rule"] == "plain_longer"})
    for name in cases:
        own = (v for v in verdicts if v["rule"] == name and v["verdict"] == "violation")
        keys = sorted(key for v in own if v["id"] not in gone for key in v["binding"].values())
        true = ["held"] * (not name.endswith(("removed", "bare"))) + ["true"]
        # A late event of a look-up may withdraw true violations too, which is N1523.
        if not ({*keys} <= {*true} if name.startswith("lookup") else keys == true):
            wrong[name] = keys
    return not wrong, f"rules whose standing violations are not `held` and `true`: {wrong}"


run(steps, options=["--source-wait", "5s"])
