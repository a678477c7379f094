#!/usr/bin/env python3
"""N4162: two edits of declarations that are each safe give an old text no false violation.

respelt: `capture` is renamed with `from`. Its `from` is then changed, and senders follow.
case: the same, for an event with `if`.
field: a field is removed, and a new one with its name and another `from` is added.

In `control`, the first two rename nothing, and the new field has a name of its own.
"""

import time

from rig import CASE, CONTROL, run, wait_for
from sources import catch_up, standing, stored

NAME = "capture" if CONTROL else "captured"
RULE = "rule r per hold { expect hold followed by %s within %ds }"
PLAIN = 'event %s from "%s"(hold: key) '
ROW = 'event %s from "%s"(hold: key, gross: int) if gross > 100 '
TEXTS = {
    name: (
        event % ("capture", "v1") + RULE % ("capture", 15),
        event % (NAME, "v1") + RULE % (NAME, 14),
        event % (NAME, "v2") + RULE % (NAME, 14),
    )
    for name, event in (("respelt", PLAIN), ("case", ROW))
}
FIELD = 'event capture from "v1"(hold: key%s) '
TEXTS["field"] = (
    FIELD % ', amount: int from "gross"' + RULE % ("capture if amount > 100", 15),
    FIELD % "" + RULE % ("capture", 15),
    FIELD % f', {"net" if CONTROL else "amount"}: int from "net"' + RULE % ("capture", 15),
)


def steps(cluster):
    first, second, third = ("event hold(hold: key) " + text for text in TEXTS[CASE or "respelt"])
    cluster.apply(first)
    cluster.post({"event": "hold", "hold": "good"}, {"event": "hold", "hold": "bad"})
    start = time.monotonic()
    cluster.apply(second)
    code, said = cluster.call("PUT", "/v1/rules", {"files": {"main.rules": third}})
    assert code in (200, 400), said
    print("apply:", code, said.get("source_notes", said))
    time.sleep(2)
    spelling = "v2" if code == 200 and "v2" in third else "v1"
    cluster.post({"event": spelling, "hold": "good", "gross": 110, "net": 90})
    assert time.monotonic() - start < 13, "the requests were too slow"
    wait_for(lambda: "bad" in [v["binding"].get("hold") for v in stored(cluster)], 60, "bad")
    catch_up(cluster)
    false = [v["message"] for v in standing(cluster) if v["binding"] == {"hold": "good"}]
    return not false, f"violations of a hold that kept every text: {false}"


run(steps, nodes=2)
