"""`alerts` is complete or exits non-zero, and readers are told when verdicts may have been lost
with a disk.

Ten violations are stored. Both disks of the verdict log are destroyed and given up. `alerts` is
then run.
Control: only one of the two is destroyed and given up.
"""

import json
import time

from lab import CONTROL, need, run, until


def test(lab):
    lab.found(5, 'event bad(k: key) rule never per k { state start { on bad fail "bad" } }')
    body = "\n".join(json.dumps({"event": "bad", "k": f"k{i}"}) for i in range(10))
    need(
        lab.call(0, "POST", "/v1/events?on_arrival=true", body)[0] == 200
        and until(lambda: len(lab.verdicts() or []) == 10, 15),
        "no violations",
    )
    time.sleep(5)
    need(lab.calm(), lab.waits())
    gone = lab.status()["verdict_log"]["nodes"][: 1 if CONTROL else 2]
    lab.kill(*gone)
    need(
        until(lambda: lab.cli("node", "give-up", *gone)[0] == 0, 40, 3) and lab.calm(),
        "the disks were not given up",
    )
    code, text = lab.cli("alerts", "--json", quiet=True)
    listed, told = (
        text.count('"verdict":"violation"'),
        [line for line in text.splitlines() if not line.startswith("{")],
    )
    return (
        listed == 10 or not CONTROL and (code != 0 or told),
        f"alerts exits with {code}, lists {listed} of the 10 violations, and says "
        f"{told or 'nothing else'}",
    )


run(test)
