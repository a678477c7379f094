#!/usr/bin/env python3
"""`awaitRoom` waits, and so avoids drops.

A Java bridge calls `awaitRoom` before each event, as docs/bridges.md shows. Other files leave 3
MiB free on the spool's volume. `awaitRoom` is then always true at once, and most of a burst is
dropped.

control: 8 MiB are free.
"""

import os
import re
import shutil
import subprocess
import time

from rig import CONTROL, run

RULES = """
event viewed(page: key)
rule few_views per page { expect viewed at most 5 times in any 1s }
"""

APP = """
public class App {
  public static void main(String[] args) throws Exception {
    EventType viewed = EventType.named("viewed").key("page");
    Emitter bridge = Emitter.builder("log").ownTimes().declare(viewed).connect();
    bridge.connected().get();
    System.out.println("watched");
    System.in.read();
    int dropped = 0;
    for (int i = 0; i < 20_000 && bridge.awaitRoom(Duration.ofSeconds(20)); i++) {
      dropped += bridge.event(viewed).at(bridge.clusterTimeNs()).set("page", i).emit() == EmitStatus.BUFFERED ? 0 : 1;
    }
    System.out.println(dropped + " dropped");
  }
}
"""  # noqa: E501


def test(rig):
    rig.up(RULES)
    rig.spools.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "spools", rig.spools], check=True)
    try:
        app = rig.java(APP)
        rig.await_output(app, "watched")
        with open(rig.spools / "other", "wb") as other:
            os.posix_fallocate(
                other.fileno(),
                0,
                shutil.disk_usage(rig.spools).free - ((8 if CONTROL else 3) << 20),
            )
        time.sleep(1)
        rig.tell(app)
        dropped = int(re.search(r"(\d+) dropped\n", rig.await_output(app, " dropped\n", 90))[1])
    finally:
        subprocess.run(["umount", "--lazy", rig.spools], check=True)
    return not dropped, f"{dropped} of 20000 events were dropped just after awaitRoom was true"


run(test)
