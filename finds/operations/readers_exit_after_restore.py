"""`alerts --follow` and `kafka-alerts` (argument `kafka`) reconnect by themselves, and get every
verdict.

All nodes are lost. A new cluster is founded at the old addresses, and given the backup. Five
violations follow.
Control: the nodes come back with their disks.
"""

import json
import sys

from lab import CONTROL, NEW, need, run, until


def test(lab):
    def fail(prefix):
        body = "\n".join(json.dumps({"event": "bad", "k": f"{prefix}{i}"}) for i in range(5))
        need(
            until(
                lambda: (
                    lab.call(
                        0,
                        "POST",
                        f"/v1/events?source={prefix}&incarnation=1&sequence=0&on_arrival=true",
                        body,
                    )[0]
                    == 200
                ),
                30,
            ),
            "no post was taken",
        )
        until(lambda: lab.log(output).count(f'"binding":{{"k":"{prefix}') >= 5, 25)
        return lab.log(output).count(f'"binding":{{"k":"{prefix}')

    kafka = "kafka" in sys.argv
    words, output = (
        (["kafka-alerts", "verdicts", "--bootstrap-server", lab.broker()], "producer")
        if kafka
        else (["alerts", "--json", "--follow"], "reader")
    )
    lab.found(
        3,
        'event bad(k: key) rule never per k { state start { on bad fail "bad" } }',
        "--source-wait",
        "3s",
    )
    reader = lab.spawn("reader", NEW / "slicewatch", *words, "--cluster", lab.address())
    need(fail("old") == 5, "the reader got nothing")
    need(lab.cli("backup", lab.folder / "sw.backup")[0] == 0, "no backup")
    lab.kill()
    if CONTROL:
        for node in range(3):
            lab.start(node)
    else:
        lab.wipe(0, 1, 2)
        lab.found(3, None)
        need(lab.cli("restore", lab.folder / "sw.backup")[0] == 0, "no restore")
    got = fail("new")
    ended = (
        ""
        if reader.poll() is None
        else f"; it exited with {reader.returncode}: {lab.log('reader').splitlines()[-1]}"
    )
    return got >= 5, f"the reader got {got} of the 5 later violations{ended}"


run(test)
