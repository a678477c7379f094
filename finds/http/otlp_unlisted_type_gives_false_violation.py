#!/usr/bin/env python3
"""Promised: a 200 means that the cluster has accepted the records; a renamed event that keeps
its `from` stops no source.

`otlp` answers 200 for records of a declared type that is not in `--types`, and discards them
with no gap.

unlisted  `receipt` is left out of `--types`. Each charge has its receipt, and is a violation all
          the same.
renamed   `--types` is right. The event `receipt` is then renamed in the rule file, and keeps its
          `from`.
missed    The same for `charge`: a second charge of one order then gets no verdict, and its rule
          reports no gap for it. With `control`, `--types` is complete and nothing is renamed.
"""

import threading
import time

from rig import (
    CONTROL,
    Cluster,
    background,
    case,
    export,
    finish,
    key,
    log_record,
    say,
    show,
    violations,
    withdrawn,
)

RULES = """
event charge from "POST /charge"(order: new key)
event receipt from "send receipt"(order: key)
rule receipted per order { expect charge followed by receipt within 2s }
rule charged_once per order { expect charge at most once in any 1h }
"""
which = case("unlisted", "renamed", "missed")
with Cluster(RULES) as cluster:
    types = "charge" if which == "unlisted" and not CONTROL else "charge,receipt"
    cluster.otlp("--types", types, "--max-delay", "1s", "--numbered")
    number, answers, queue, stop = 0, [], [], threading.Event()

    def sender():
        global number
        while not stop.wait(0.5):
            batch = [queue.pop(0) for _ in range(len(queue))] + [("heartbeat", {})]
            answers.append(
                export(
                    [log_record(n, None, "app", number + i, **a) for i, (n, a) in enumerate(batch)]
                )
            )
            number += len(batch)

    sending = background(sender)
    queue += [("POST /charge", {"order": "before"}), ("send receipt", {"order": "before"})]
    time.sleep(4)
    if which != "unlisted" and not CONTROL:
        old, new = (
            (" receipt ", " receipt_sent ") if which == "renamed" else (" charge ", " charged ")
        )
        edit = cluster.try_apply(RULES.replace(old, new))
        say("apply:", edit.returncode, edit.stdout.strip(), edit.stderr.strip())
        if edit.returncode == 2:
            finish(False, "the edit was refused")
        time.sleep(20)
    for order in ("o1", "o2", "twice", "twice"):
        queue += [("POST /charge", {"order": order}), ("send receipt", {"order": order})]
        time.sleep(1)
    time.sleep(8)
    verdicts = cluster.verdicts()
    stop.set()
    sending.join()
show(verdicts)
false = [key(v) for v in violations(verdicts) if v["rule"] == "receipted"]
told = any(v["rule"] == "charged_once" and key(v) == "twice" for v in verdicts)
all_taken = set(answers) == {(200, "{}")}
finish(
    false or (all_taken and not told),
    f"answers {set(answers)}; false violations {false}, {len(withdrawn(verdicts))} "
    f"withdrawn; the double charge has a verdict: {told}",
)
