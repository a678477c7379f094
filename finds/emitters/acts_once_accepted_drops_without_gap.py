#!/usr/bin/env python3
"""Any status but BUFFERED is a gap, so it causes no false violation.

A batch job with `actsOnceAccepted()` emits more than its buffer holds while the cluster is out
of its reach for 2 s. Its last events, ten `shipped`, are DROPPED. It waits for `close(limit)`,
which says WITH_GAPS, and only then ships, well within the rule's 20 s. No gap covers those
drops.

control: the same job without `actsOnceAccepted()`.
"""

import time

from rig import CONTROL, run, standing

RULES = """
event paid(order: key)
event shipped(order: key)
event scanned(parcel: key)
rule ships per order { expect paid followed by shipped within 20s }
rule scans per parcel { expect scanned at most once in any 1s }
"""

APP = """
public class App {
  public static void main(String[] args) throws Exception {
    EventType scanned = EventType.named("scanned").key("parcel");
    EventType shipped = EventType.named("shipped").key("order");
    EmitterBuilder builder = Emitter.builder("depot").declare(scanned, shipped).bufferBytes(1 << 20);
    Emitter emitter = (args[0].equals("True") ? builder : builder.actsOnceAccepted()).connect();
    emitter.connected().get();
    System.out.println("watched");
    System.in.read();
    for (int i = 0; i < 200_000; i++) {
      emitter.event(scanned).set("parcel", i).emit();
    }
    for (int i = 0; i < 10; i++) {
      System.out.print(emitter.event(shipped).set("order", "o" + i).emit() + " ");
    }
    System.out.println("emitted");
    System.out.println("closed: " + emitter.close(Duration.ofSeconds(60)) + " " + emitter.stats());
  }
}
"""  # noqa: E501

SHOP = """
import os
from slicewatch import Emitter
with Emitter("shop", ["paid"], cluster=os.environ["SLICEWATCH_CLUSTER"]) as shop:
    assert shop.wait_until_watched(20)
    for order in range(10):
        shop.emit("paid", {"order": f"o{order}"})
print("paid")
"""


def test(rig):
    rig.up(RULES)
    app = rig.java(APP, CONTROL, group=5000)
    rig.await_output(app, "watched")
    rig.await_output(rig.python(SHOP), "paid")
    paid = time.monotonic()
    rig.cut(5000)
    rig.tell(app)
    rig.await_output(app, "emitted")
    time.sleep(2)
    rig.heal()
    output = rig.await_output(app, "closed:")
    print(output, f"The job could act {time.monotonic() - paid:.0f} s after the payments.")
    if "DROPPED " * 10 not in output:
        raise RuntimeError("the buffer did not overflow")
    time.sleep(max(0, paid + 25 - time.monotonic()))
    verdicts = [v for v in rig.verdicts() if v["rule"] == "ships"]
    left = standing(verdicts)
    return not left, (
        f"10 `shipped` were DROPPED; their rule has {len(left)} violations and"
        f" {len(verdicts) - len(left)} other verdicts"
    )


run(test)
