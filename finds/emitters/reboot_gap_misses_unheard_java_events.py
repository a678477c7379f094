#!/usr/bin/env python3
"""A spool on disk is accounted for after its host's reboot, and its gap withdraws false violations.

A Java service starts while its host is cut off, and ships five orders in time. The host then
reboots: the service ran under another boot ID than the agent that starts afterwards. The `died`
gap begins only at the adoption, so it covers none of the lost events, and the five violations
stand.

control: the service is in Python, whose gap begins at its start.
"""

import time
import uuid

from rig import CONTROL, run, standing, violations

RULES = """
event paid(order: key)
event shipped(order: key)
rule ships per order { expect paid followed by shipped within 2s }
"""

JAVA = """
public class App {
  public static void main(String[] args) throws Exception {
    EventType shipped = EventType.named("shipped").key("order");
    Emitter emitter = Emitter.builder("depot").declare(shipped).connect();
    System.out.println("started");
    for (Scanner in = new Scanner(System.in); ; ) {
      emitter.event(shipped).set("order", in.nextLine()).emit();
    }
  }
}
"""

PYTHON = """
import os, sys
from slicewatch import Emitter
event = sys.argv[1]
emitter = Emitter(event, [event], cluster=os.environ["SLICEWATCH_CLUSTER"] if event == "paid" else None)
emitter.wait_until_watched(20 if event == "paid" else 2)
print("started")
for line in sys.stdin:
    emitter.emit(event, {"order": line.strip()})
"""  # noqa: E501


def test(rig):
    rig.up(RULES)
    shop = rig.python(PYTHON, "paid")
    rig.await_output(shop, "started")
    rig.env["SLICEWATCH_SPOOL_DIR"] = str(rig.folder / "disk")
    boot = rig.folder / "boot_id"
    boot.write_text(f"{uuid.uuid4()}\n")
    rig.prefix = [
        "unshare",
        "--mount",
        "sh",
        "-c",
        f'mount --bind {boot} /proc/sys/kernel/random/boot_id && exec "$@"',
        "sh",
    ]
    rig.cut(5000)
    depot = rig.python(PYTHON, "shipped", group=5000) if CONTROL else rig.java(JAVA, group=5000)
    rig.prefix = []
    rig.await_output(depot, "started")
    for n in range(5):
        rig.tell(shop, f"o{n}")
        time.sleep(0.3)
        rig.tell(depot, f"o{n}")
    time.sleep(0.5)
    depot.kill()
    time.sleep(4)
    rig.heal()
    rig.await_output(rig.agent(), "closed")
    time.sleep(8)
    verdicts = rig.verdicts()
    print(*[v["reason"] for v in verdicts if not v["binding"]], sep="\n")
    left = standing(verdicts)
    return (
        not left,
        f"5 orders were shipped in time; {len(violations(verdicts))} violations were "
        f"reported, and {len(left)} stand",
    )


run(test)
