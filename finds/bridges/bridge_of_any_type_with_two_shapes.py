#!/usr/bin/env python3
"""A bridge with `mayRelayAnyType()` relays types that it cannot list, and alerts come within 2 s.

It makes each record's type from the record's fields, and every other `paid` has a `coupon`. It
relays 100 events a second for 15 s to a healthy cluster. Every 25th breaks a rule.

waits    It calls `awaitRoom` before each event.
control  All have a `coupon`.
"""

import sys
import time

from rig import CONTROL, run, standing

RULES = """event paid(order: key, amount: int)
rule large per order { state start { on paid if amount > 100 fail "too large" } }"""

APP = """
public class App {
  public static void main(String[] args) throws Exception {
    Emitter bridge = Emitter.builder("log").ownTimes().mayRelayAnyType().connect();
    bridge.connected().get();
    Thread.sleep(300);
    long firstNs = bridge.clusterTimeNs();
    bridge.promise(firstNs);
    Map<EmitStatus, Integer> answers = new TreeMap<>();
    for (int n = 1; n <= 1500; n++) {
      long timeNs = firstNs + n * 10_000_000L;
      while (bridge.clusterTimeNs() < timeNs) Thread.sleep(2);
      if (args[1].equals("True")) bridge.awaitRoom(Duration.ofMinutes(1));
      boolean hasCoupon = n % 2 == 0 || args[0].equals("True");
      EventType type = EventType.named("paid").key("order").integer("amount");
      Event event = bridge.event(hasCoupon ? type.text("coupon") : type).at(timeNs);
      event.set("order", "o" + n).set("amount", n % 25 == 0 ? 200 : 1);
      answers.merge((hasCoupon ? event.set("coupon", "c") : event).emit(), 1, Integer::sum);
      bridge.promise(timeNs);
    }
    Delivery closed = bridge.close(Duration.ofSeconds(90));
    long behindMs = (bridge.clusterTimeNs() - firstNs) / 1_000_000 - 15_000;
    System.out.println("closed: " + answers + " " + closed + " " + bridge.stats() + " " + behindMs);
  }
}
"""


def test(rig):
    rig.up(RULES)
    output = rig.await_output(rig.java(APP, CONTROL, "waits" in sys.argv), "closed:", 190)
    print(output[-900:].strip())
    behind = int(output.split("closed:")[1].split("\n")[0].split()[-1])
    time.sleep(4)
    found = len(standing(rig.verdicts()))
    return (
        found == 60 and behind < 2000,
        f"{found} of 60 violations; the last event was accepted after {behind} ms",
    )


run(test)
