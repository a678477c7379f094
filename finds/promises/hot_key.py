#!/usr/bin/env python3
"""One account has most of 30,000 events a second. With drops, tags and kills, the cluster's
violations and suspects must be those of `check`. Usage: hot_key.py SEED."""

import json
import random
import subprocess
import time

from rig import ARGS, cluster, need, ns_of, run, say, until

dice = random.Random(int(ARGS[0]))
START = 18 * 10**17
RULES = """event hold(account: key, hold: key) event capture(account: key, hold: key)
event close(account: key) event reopen(account: key)
rule reads per account { expect no hold after close until reopen }
rule children per account, hold {
  state start { on hold -> open }
  state open { on capture -> done  on close -> closing  after 20s fail "open" -> done }
  state closing { on capture fail "closed" -> done  on reopen -> open }
}"""


def lines():
    for n in range(900_000):
        t = START + n * 66_000
        events = [("hold", n)] + [("capture", n - 9000)] * (n >= 9000 and dice.random() > .001)
        events += {0: [("close", 1)], 30: [("reopen", 1)]}.get(n % 40_000, [])
        for i, (kind, hold) in enumerate(events):
            lost = dice.random() < (.15 if kind in ("close", "reopen") else .0002)
            yield (f'{{"event":"{kind}","time":{t + i},"source":"s{dice.randrange(8)}","account":'
                   f'{1 if hold % 5 else hold % 999},"hold":{hold}' + ',"lost":true' * lost
                   + f',"after":{t + 200_000}' * (dice.random() < .02) + "}\n")


def steps(verdicts, shift):
    return {(v["verdict"], v["rule"], *v["binding"].values(), ns_of(v["time"]) - shift)
            for v in verdicts if v["verdict"] == "violation" or v.get("suspect")}


def main():
    with cluster(nodes=4) as c:
        c.apply(RULES)
        trace = c.file("trace", "".join(lines()))
        done = c.cli("check", c.folder / "main.rules", "--events", trace, "--json",
                     "--until", START + 10**11, timeout=200)
        need(done.returncode == 1, done.stderr)
        want = steps(map(json.loads, done.stdout.splitlines()), 0)
        sender = c.spawn("./slicewatch", "send", trace, "--live", "--cluster", c.addresses(),
                         "--credentials", c.credentials("admin"), stdout=subprocess.PIPE)
        for _ in range(2):
            time.sleep(30)
            c.kill(node := dice.randrange(4))
            c.start_node(node)
        shift = json.loads(sender.communicate(timeout=300)[0])["shift_ns"]
        say(c.must("status").split("SHARD ")[1])
        time.sleep(25)
        need(until(lambda: c.status()["lag_ms"] < 2000, 150, 1), "it has not caught up")
        time.sleep(5)
        got = steps(c.verdicts(), shift)
        say("only the cluster", sorted(got - want)[:5], "only check", sorted(want - got)[:5])
        return got == want, (f"{len(want)} verdicts of check, {len(got - want)} more and "
                             f"{len(want - got)} fewer from the cluster")


run(main)
