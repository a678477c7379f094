#!/usr/bin/env python3
"""No promise names the speed of `check`. It works for about a second for each day between an
event and a dropped one that may have renewed its timer.

Twenty accounts each have one activity, and 20 days later a dropped one. Those 40 lines get 60 s.

  control  The dropped ones come 20 s later.
"""

import json
import subprocess
import tempfile
import time
from pathlib import Path

from rig import CONTROL, S, check, run

RULES = """
event activity(account: key, amount: int)
rule dormant per account {
  state start { on activity -> active }
  state active { on activity if amount > 0 -> active
                 after 30d fail "dormant" -> done }
}
"""
START = 1_800_000_000 * S
DELAY = 20 * S if CONTROL else 20 * 86_400 * S


def main():
    events = [
        dict(event="activity", account=str(i), amount=5, time=START + DELAY * lost, lost=lost)
        for lost in (False, True)
        for i in range(20)
    ]
    check(RULES, events[:1])  # This builds the product, if need be.
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "a.rules").write_text(RULES)
        Path(folder, "a.jsonl").write_text("".join(json.dumps(event) + "\n" for event in events))
        began = time.monotonic()
        done = subprocess.run(
            [
                "timeout",
                "60",
                "./slicewatch",
                "check",
                f"{folder}/a.rules",
                "--events",
                f"{folder}/a.jsonl",
                "--until",
                "2027-06-01T00:00:00Z",
            ],
            capture_output=True,
            text=True,
        )
    print(f"check took {time.monotonic() - began:.1f} s")
    if done.returncode == 124:
        return "check had not finished 40 events after 60 s"
    if done.returncode > 1:
        raise RuntimeError(done.stderr)


run(main)
