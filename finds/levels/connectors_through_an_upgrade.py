"""Runs the load and checker of connectors/{clients,feeds}_under_faults.py through an upgrade.

Usage: connectors_through_an_upgrade.py clients|feeds [THAT SCRIPT'S CASE]
Everything starts on $RELEASED. The nodes go up, back and up, and the level is raised. Then the
agents or the feeds' commands are upgraded. With $EARLY those are upgraded before the nodes go back.
"""

import os
import pathlib
import signal
import sys
import time

WHICH, OLD = sys.argv.pop(1), os.environ["RELEASED"]
sys.path.insert(0, "finds/connectors")
import rig as rigs  # noqa: E402

usual_start, upgraded = rigs.Rig.start, set()


def start(rig, *words, **more):
    rig.env.update(PYTHONPATH=OLD + "/clients/python", CLIENT_JS=OLD + "/clients/node")
    part = more["group"] - 6000 if words[1] == "node" else "commands"
    process = usual_start(
        rig, words[0] if part in upgraded else OLD + "/slicewatch", *words[1:], **more)
    process.again = lambda: start(rig, *words, **more)
    return process


def restart(process, how=signal.SIGTERM):
    os.killpg(process.pid, how)
    process.wait()
    return process.again()


def upgrade(rig, commands):
    def roll(change, *nodes):
        for node in nodes:
            member = next(each["id"] for each in rig.get("/v1/status")["nodes"]
                          if each["endpoint"].endswith(str(rigs.PORT + node)))
            rig.command("node", "can-stop", member, "--wait")
            change(node)
            print(time.strftime("%T"), "on the new release:", upgraded, flush=True)
            rig.nodes[node] = restart(rig.nodes[node], (signal.SIGTERM, signal.SIGKILL)[node == 1])
            assert rigs.eventually(lambda: rig.is_ready(node), 90)

    def upgrade_commands():
        upgraded.add("commands")
        for i, command in enumerate(commands):
            print(time.strftime("%T"), "restarts", command.args[1], flush=True)
            commands[i] = restart(command)
            time.sleep(12)

    time.sleep(8)
    roll(upgraded.add, 0, 1, 2)
    if os.environ.get("EARLY"):
        upgrade_commands()
    roll(upgraded.remove, 1, 0)
    roll(upgraded.add, 0, 1)
    print(time.strftime("%T"), rig.command("upgrade", "finalize"), flush=True)
    time.sleep(10)
    upgrade_commands()


rigs.Rig.start = start
path = pathlib.Path(f"finds/connectors/{WHICH}_under_faults.py")
text = path.read_text()
for old, new in {
    "clients": [
        ("end = time.monotonic() + SECONDS", "end = upgrade(rig, [h.agent for h in hosts]) or 0"),
        ("Path.cwd()", "OLD"),
        ('Path(".build")', 'Path(OLD, ".build")'),
        ("[(replace_token,)] * (not CONTROL)", "[]"),
    ],
    "feeds": [
        ("time.monotonic() + 110", "upgrade(rig, commands) or 0"),
        ("(load, export, replace_on)", "(load, export)"),
    ],
}[WHICH]:
    assert old in text
    text = text.replace(old, new)
exec(text, {"upgrade": upgrade, "OLD": OLD, "__file__": str(path)})
