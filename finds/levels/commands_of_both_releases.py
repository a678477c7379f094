"""Each release's commands work at each release's nodes, while both run and after `finalize`.

A backup that $RELEASED made is then restored into a new cluster of this release.
"""

import shutil
import sys

sys.path.insert(0, "finds/upgrade")
from lab import NEW, OLD, need, run, say  # noqa: E402

RULES = """event hold(h: key, amount: int)
rule big per h { state start { on hold if amount > %d fail "big" } }"""
COMMANDS = """status; sources; gaps list; gaps dismiss --all; alerts; alerts --rule big; teams list
teams set cards; retention; retention --keep-events 2h; rules list; rules show big; rules history
rules unmute big; rules mute big --for 1h; rules suspend big; rules resume big; inspect big h=h1
destinations remove pager; destinations add pager --webhook http://127.0.0.1:7400/healthz
destinations list; events big h=h1 --since 1h; rules backtest --since 1h"""


def test(lab):
    def restart(node, build):
        lab.stop(node)
        lab.start(node, build)
        need(lab.calm(90), "the node did not return")

    def try_all(build, node):
        lab.apply(RULES % next(limits), "--fresh", build=build, at=[node])
        for line in COMMANDS.replace("\n", ";").split(";"):
            code, text = lab.cli(*line.split(), build=build, at=[node], quiet=True)
            if code:
                say(build.name, "at node", node, line, "->", code, text[-250:])
            if code not in ((0, 1, 3) if "--since" in line else (0,)):
                wrong.append(f"{line} of {build.name} at node {node} gave {code}")

    def settings():
        return [lab.must(*line.split()) for line in ("rules show big", "teams list")]

    wrong, limits = [], iter(range(2, 99))
    lab.found([OLD] * 3)
    lab.apply(RULES % 1, "--fresh", build=OLD)
    for line in COMMANDS.replace("\n", ";").split(";"):
        if any(word in line for word in (" mute ", " add ", " set ", "--keep")):
            lab.must(*line.split(), build=OLD)
    lab.call(0, "POST", "/v1/events?on_arrival=true", {"event": "hold", "h": "h1", "amount": 100})
    lab.must("backup", lab.folder / "backup", build=OLD)
    before = settings()
    restart(2, NEW)
    for build, node in (OLD, 2), (NEW, 2), (NEW, 0):
        try_all(build, node)
    restart(1, NEW)
    restart(0, NEW)
    lab.must("upgrade", "finalize", build=OLD)
    try_all(OLD, 0)
    wrong += [line for node in range(3) for line in lab.log(node).splitlines()
              if " ERROR " in line or "Exception" in line][:5]
    lab.stop(0, 1, 2)
    for node in range(3):
        shutil.rmtree(lab.folder / str(node))
    lab.found([NEW] * 3)
    lab.must("restore", lab.folder / "backup")
    if settings() != before or "with mutes" not in lab.must("rules", "list"):
        wrong.append(f"the restore gave {settings()} for {before}")
    return wrong + ["the pager is gone"] * ("pager" not in lab.must("destinations", "list"))


run(test)
