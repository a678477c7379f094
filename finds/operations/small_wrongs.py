"""Smaller wrongs of the operator's tools.

setting      `restore` of a backup with one mistyped setting must be refused, and stop no node.
             Control: the file is as written.
suspended    a rule that an operator had suspended must not notify again after `restore`, unless
             `restore` says so. Control: it is muted.
source-wait  the changelog says "Raise --source-wait". Some way must do that to a cluster that
             has rules. Control: a new cluster.
tunnel       `node drain` through one forwarded port, as with `kubectl port-forward`, ends with
             0. Control: the names resolve.
advice       `status` names `give-up` when only lost disks had an older part of a log. Control:
             they had its newest part too.
"""

import json
import sys
import time

from lab import CONTROL, NEW, PORT, RULES, need, run, until


def renew(lab, *options):
    need(lab.cli("backup", lab.folder / "sw.backup")[0] == 0, "no backup")
    lab.kill()
    lab.wipe(0, 1, 2)
    lab.found(3, None, *options)


def setting(lab):
    lab.found(3, RULES)
    lab.cli("retention", "--keep-events", "48h")
    renew(lab)
    backup = json.loads((lab.folder / "sw.backup").read_text())
    if not CONTROL:
        backup["values"]["events/age-ns"] = "7d"
    (lab.folder / "sw.backup").write_text(json.dumps(backup))
    code = lab.cli("restore", lab.folder / "sw.backup")[0]
    time.sleep(3)
    first = lab.dead()
    for node in first:
        lab.start(node)
    until(lambda: not first or len(lab.dead()) > 1, 25)
    return (
        not first,
        f"restore exits with {code}; nodes that stopped {first}, and after a restart {lab.dead()}",
    )


def suspended(lab):
    lab.found(3, 'event bad(k: key) rule never per k { state start { on bad fail "bad" } }')
    lab.cli("destinations", "add", "pager", "--webhook", lab.webhook(), quiet=True)
    need(
        lab.cli("rules", *(["mute", "never", "--for", "1h"] if CONTROL else ["suspend", "never"]))[
            0
        ]
        == 0,
        "not suspended",
    )
    renew(lab)
    told = "suspend" in lab.cli("restore", lab.folder / "sw.backup")[1]
    need(
        lab.call(0, "POST", "/v1/events?on_arrival=true", '{"event":"bad","k":"k"}')[0] == 200,
        "no post was taken",
    )
    paged = until(lab.notified, 8)
    return told or not paged, f"the pager got {len(paged)} violations of the rule"


def source_wait(lab):
    def seconds():
        return lab.get("/v1/backup", 0).get("source_wait_ns", 0) // 10**9

    lab.found(3, RULES, *["--source-wait", "90s"] * CONTROL)
    if seconds() == 90 or "Raise `--source-wait`" not in (NEW / "CHANGELOG.md").read_text():
        return True, "the wait is 90 s, or the changelog no longer says so"
    lab.stop()
    for node in range(3):
        lab.start(node, "--source-wait", "90s")
    exits = until(lambda: len(lab.dead()) == 3 and lab.dead(), 15)
    if not exits and until(lambda: seconds() == 90, 30):
        return True, "a restart raised it"
    lab.kill()
    for node in range(3):
        lab.start(node, "--bootstrap", lab.address(0, 1, 2), "--source-wait", "90s")
    bootstrapped = until(seconds, 30)
    renew(lab, "--source-wait", "90s")
    lab.cli("restore", lab.folder / "sw.backup")
    return (
        seconds() == 90,
        f"restarted with it, the nodes exit with {exits}; with --bootstrap it stays "
        f"{bootstrapped} s; founded with it and restored, it is {seconds()} s",
    )


def tunnel(lab):
    lab.secure()
    (lab.folder / "inside").write_text("127.0.0.1 localhost n0.test n1.test n2.test n3.test\n")
    (lab.folder / "outside").write_text("127.0.0.1 localhost\n")
    lab.env["JAVA_TOOL_OPTIONS"] = f"-Djdk.net.hosts.file={lab.folder}/inside"
    for node in range(4):
        lab.start(
            node,
            "--host",
            f"n{node}.test",
            "--bind",
            "127.0.0.1",
            "--bootstrap",
            ",".join(f"n{n}.test:{PORT + n}" for n in range(4)),
        )
    need(
        until(lambda: len(lab.status().get("nodes", [])) == 4, 60) and lab.calm(),
        "the cluster did not start",
    )
    if not CONTROL:
        lab.env["JAVA_TOOL_OPTIONS"] = f"-Djdk.net.hosts.file={lab.folder}/outside"
    lab.apply(RULES)
    code, text = lab.cli("node", "drain", 3, at=[0])
    return code == 0, f"node drain exits with {code}: {text.splitlines()[-1].strip()}"


def advice(lab):
    lab.found(5, 'event bad(k: key) rule never per k { state start { on bad fail "bad" } }')
    need(
        lab.call(0, "POST", "/v1/events?on_arrival=true", '{"event":"bad","k":"k"}')[0] == 200
        and until(lab.verdicts, 15),
        "no violation",
    )
    time.sleep(5)
    need(lab.calm(), lab.waits())
    first, second = lab.status()["verdict_log"]["nodes"]
    lab.kill(first)
    if not CONTROL:
        time.sleep(2)
    lab.kill(second)
    time.sleep(25)
    commands = sorted({wait["command"] for wait in lab.status()["waits"] if wait.get("command")})
    if lab.verdicts() or any("give-up" in command for command in commands):
        return True, f"the verdicts can be read, or status advises {commands}"
    code = lab.cli("node", "drain", first, second, seconds=30, quiet=True)[0]
    return (
        False,
        f"no verdict can be listed, status advises only {commands}, and after 30 s that is {code}",
    )


run(
    globals()[
        next((word for word in sys.argv[1:] if word != "control"), "setting").replace("-", "_")
    ]
)
