"""While a node of this release leads, one of the release in $RELEASED can start.

back: all three are upgraded, and one goes back. `control` restarts it on this release.
crash: one is upgraded and leads. The others are killed and restarted, 25 s apart. The cluster
must then accept an event. `control` upgrades none.
"""

import signal
import time

from lab import CASE, CONTROL, NEW, OLD, need, run, say, until

RULES = 'event tick(k: key)\nrule none per k { state start { on tick fail "tick" } }'


def leader(lab):
    status = until(lambda: "leader" in (each := lab.status()) and each, 20)
    return next(node for node in lab.nodes if lab.member(node)["id"] == status["leader"])


def restart(lab, node, build, how=signal.SIGTERM, seconds=40):
    lab.stop(node, how=how)
    lab.start(node, build)
    return until(lambda: lab.call(node, "GET", "/readyz")[0] == 200, seconds)


def test(lab):
    need((OLD / "slicewatch").exists(), "set RELEASED to a built checkout of the last release")
    lab.found([OLD] * 3, "--source-wait", "5s")
    lab.apply(RULES, build=OLD)
    for node in (0, 1, 2) if CASE == "back" else () if CONTROL else (2,):
        need(restart(lab, node, NEW) and lab.calm(), "the upgrade failed")
    if CASE == "back":
        victims = [(leader(lab) + 1) % 3]
        restart(lab, victims[0], NEW if CONTROL else OLD)
    else:
        for _ in range(12):
            if CONTROL or (first := leader(lab)) == 2:
                break
            lab.nodes[first].send_signal(signal.SIGSTOP)
            time.sleep(4)
            lab.nodes[first].send_signal(signal.SIGCONT)
            lab.calm()
        need(CONTROL or leader(lab) == 2, "the upgraded node was not elected")
        victims = [0, 1]
        for node in victims:
            until_then = time.time() + 25
            restart(lab, node, OLD, signal.SIGKILL, 25)
            time.sleep(max(0, until_then - time.time()))
    post = "/v1/events?source=s&incarnation=1&sequence=0", '{"event":"tick","k":"a"}'
    taken = until(lambda: any(lab.call(n, "POST", *post)[0] == 200 for n in lab.nodes), 20)
    say([wait["reason"] for wait in lab.status((victims[-1] + 1) % 3)["waits"]])
    say(sum(lab.log(n).count("the middle of a value") for n in lab.nodes), "unreadable messages")
    answers = {node: lab.call(node, "GET", "/readyz")[:2] for node in victims}
    return ["no node accepts events"] * (not taken) + [
        f"node {node}: {text.strip()}" for node, (code, text) in answers.items() if code != 200
    ]


run(test)
