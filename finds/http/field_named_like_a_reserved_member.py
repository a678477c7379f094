#!/usr/bin/env python3
"""Promised: one trace gives the same verdicts in every format. What is left of N19.

An event declares a field that JSON spells `source`, `after` or `lost`. The compiler takes it
with no warning, and JSON then uses the member both as the field and for its reserved meaning.
The same rows as CSV are judged rightly.

source  Unsorted rows whose `source` is the paying account. A false violation.
after   A job that may run `after` some time. A false violation, with no note.
lost    A scan that finds a parcel `lost`. The violation is missed, and `check` exits with 0. A
        refusal of the rule file or of the trace counts as right. With `control` the member has
        another name.
"""

import json
import subprocess
import tempfile
from pathlib import Path

from rig import CONTROL, case, finish, need

T = "2027-01-04T10:00:0%dZ"
which = case("source", "after", "lost")
name = "other" if CONTROL else which
rules, rows, expected = {
    "source": (
        f"event approve(id: key, {name}: key) event pay(id: key, {name}: key) rule r per id "
        f"{{ expect pay only after approve within 1h }}",
        [
            ("approve", T % 5, "2", "acct-1"),
            ("approve", T % 1, "1", "acct-1"),
            ("pay", T % 2, "1", "acct-2"),
        ],
        0,
    ),
    "after": (
        f'event queued(id: key, earliest: text from "{name}") event paid(id: key) rule r '
        f"per id {{ expect paid only after queued within 1h }}",
        [("queued", T % 0, "1", T % 9), ("paid", T % 2, "1", None)],
        0,
    ),
    "lost": (
        f"event scan(id: key, {name}: bool) rule r per id "
        f'{{ state start {{ on scan if {name} fail "a parcel is lost" }} }}',
        [("scan", T % 0, "1", True)],
        1,
    ),
}[which]
columns = ("event", "time", "id", name)
texts = {
    "JSON": "".join(json.dumps(dict(zip(columns, row))) + "\n" for row in rows),
    "CSV": "".join(",".join(str(cell or "") for cell in row) + "\n" for row in [columns, *rows]),
}
with tempfile.TemporaryDirectory() as folder:
    Path(folder, "a.rules").write_text(rules)
    command = ["./slicewatch", "check", f"{folder}/a.rules", "--events", "-"]
    status = {
        form: subprocess.run(command, input=text, text=True).returncode
        for form, text in texts.items()
    }
need(status["CSV"] in (expected, 2), f"the table was misjudged too: {status}")
finish(status["JSON"] not in (expected, 2), f"check should exit with {expected}, and gave {status}")
