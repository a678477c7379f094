"""Senders that were right before `backup` and `restore` are right afterwards.

field: a field was added to `hold`, and no rule reads it, so senders need not send it.
delay: the sender of captures has announced that it holds them for up to 8 s.
rename: `capture` was renamed with `from`, and a bridge still lists the old name.
`control` stays with the first cluster.
"""

import json
import shutil
import signal
import time

from lab import CASE, CONTROL, NEW, need, run, say

RULES = """
event hold(hold: key)
event capture(hold: key)
rule settled per hold { expect hold followed by capture within 2s }
"""
EDITS = {
    "field": RULES.replace("hold(hold: key)", "hold(hold: key, shop: text)"),
    "rename": RULES.replace("capture(", 'captured from "capture"(').replace("re wi", "red wi"),
}


def post(lab, query, *events):
    code, text, _ = lab.call(0, "POST", "/v1/events?" + query, "\n".join(map(json.dumps, events)))
    say("posted", len(events), "with", query, "->", code, text[:200].strip())
    return code


def events(kind, at, count):
    return [{"event": kind, "hold": f"h{n}", "time": at + n * 1000} for n in range(count)]


def test(lab):
    lab.found([NEW] * 3)
    lab.apply(RULES)
    if CASE == "delay":
        need(post(lab, "max_delay_ms=8000&types=capture") == 200, "no delay was announced")
    else:
        say(lab.apply(EDITS[CASE]))
    lab.must("backup", lab.folder / "sw.backup")
    if not CONTROL:
        lab.stop(0, 1, 2, how=signal.SIGKILL)
        for node in range(3):
            shutil.rmtree(lab.folder / str(node))
        lab.found([NEW] * 3)
        say(lab.must("restore", lab.folder / "sw.backup"))
    time.sleep(10)  # The past's doubt ends.

    # Of 20 holds, 19 are captured after 1 s. The captures are posted 5 s after that.
    ahead = int(lab.get("/v1/time")["time_ns"]) - time.time_ns()
    bridge = "source=bank&incarnation=1&sequence=0&types=capture&promise="
    if CASE != "delay":
        post(lab, bridge + str(time.time_ns() + ahead + 500_000_000))
    at = time.time_ns() + ahead + 800_000_000
    shop = f"source=shop&incarnation=1&sequence=0&types=hold&close=true&promise={at}"
    codes = [post(lab, shop, *events("hold", at, 20))]
    time.sleep(6.8)
    query = "max_delay_ms=8000" if CASE == "delay" else f"{bridge}{at + 5 * 10**9}&close=true"
    codes.append(post(lab, query, *events("capture", at + 10**9, 19)))
    time.sleep(10)
    verdicts = lab.verdicts(0)
    failed = sorted(v["binding"]["hold"] for v in verdicts if v["verdict"] == "violation")
    say(len(verdicts), "verdicts,", sum("withdraws" in v for v in verdicts), "withdrawals")
    return [f"the posts got {codes}"] * (codes != [200, 200]) + [
        f"only h19 failed, and the violations are of {failed}"
    ] * (failed != ["h19"])


run(test)
