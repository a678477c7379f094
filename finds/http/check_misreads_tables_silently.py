#!/usr/bin/env python3
"""Promised: `check` reads all of its input or fails; one trace gives the same verdicts in every
format, and mangled keys are errors.

quote  A TSV as Postgres's COPY or `mysql -B` writes it, with no quoting. An unread cell starts
       with a quote, and a later
       one ends with one. The rows between vanish, with a double payment among them.
null   The same export writes no value as \\N. In an optional text field that counts as present.
short  A CSV that was cut off in its last row. Half a key is taken for a key, which is a false
       violation. Right is the true verdict, exit status 2, or a note that names the line. With
       `control` the oddity is left out.
"""

import subprocess
import tempfile
from pathlib import Path

from rig import CONTROL, case, finish

RULES = """
event pay(id: key, approver: optional text)
rule once per id { expect pay at most once in any 1h }
rule approved per id { state start { on pay if not has(approver) fail "not approved" } }
"""
T = "2027-01-04T10:00:0%dZ"
which = case("quote", "null", "short")
if which == "quote":
    rows = [
        ("pay", T % 0, "1", "ann", "big" if CONTROL else '"big screen, see tick'),
        ("pay", T % 1, "1", "ann", "x"),
        ("pay", T % 2, "3", "ann", 'size 27"'),
    ]
elif which == "null":
    rows = [("pay", T % 0, "1", "ann", "x"), ("pay", T % 1, "2", "" if CONTROL else "\\N", "x")]
text, expected = "", 1
if which == "short":
    text, expected = (
        f"event,time,approver,id,note\npay,{T % 0},ann,12,first\npay,{T % 1},ann,123,second\n",
        0,
    )
    text = text if CONTROL else text[: -len("3,second\n")]
else:
    text = "".join(
        "\t".join(row) + "\n" for row in [("event", "time", "id", "approver", "note"), *rows]
    )
with tempfile.TemporaryDirectory() as folder:
    Path(folder, "a.rules").write_text(RULES)
    result = subprocess.run(
        ["./slicewatch", "check", f"{folder}/a.rules", "--events", "-", "--json"],
        input=text,
        text=True,
        capture_output=True,
    )
print(text, result.stderr, sep="\n")
finish(
    result.returncode not in (expected, 2) and "line " not in result.stderr,
    f"check should exit with {expected} or 2, and gave {result.returncode}: "
    f"{result.stderr.split(', against')[0]}",
)
