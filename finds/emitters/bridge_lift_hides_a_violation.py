#!/usr/bin/env python3
"""Each real violation is reported, unless a race or a reported gap excuses that.

A Java bridge reads `paid` 4 s behind its other table, and keeps its promises. An order is
shipped 5 s after it was paid, against a limit of 2 s. There is no verdict at all, not even of a
gap. The cause is that of bridge_moves_old_event_to_now.py.

control: the other table has no rows.
"""

import time

from rig import CONTROL, run, violations

RULES = """
event paid(order: key)
event shipped(order: key)
event viewed(page: key)
rule ships per order { expect paid followed by shipped within 2s }
rule few_views per page { expect viewed at most 5 times in any 1s }
"""

APP = """
public class App {
  public static void main(String[] args) throws Exception {
    EventType paid = EventType.named("paid").key("order");
    EventType shipped = EventType.named("shipped").key("order");
    EventType viewed = EventType.named("viewed").key("page");
    Emitter bridge = Emitter.builder("tables").ownTimes().declare(paid, shipped, viewed).connect();
    bridge.connected().get();
    Thread.sleep(1000);
    long paidNs = bridge.clusterTimeNs();
    for (int i = 1; i <= 30; i++) {
      Thread.sleep(200);
      long nowNs = bridge.clusterTimeNs();
      if (args[0].equals("False")) {
        bridge.event(viewed).at(nowNs).set("page", i).emit();
      }
      if (i == 20 || i == 25) {
        bridge.event(i == 20 ? paid : shipped).at(i == 20 ? paidNs : nowNs).set("order", "o1").emit();
      }
      bridge.promise(i < 20 ? paidNs - 1 : nowNs - 1);
    }
    System.out.println("closed: " + bridge.close(Duration.ofSeconds(20)));
  }
}
"""  # noqa: E501


def test(rig):
    rig.up(RULES)
    print(rig.await_output(rig.java(APP, CONTROL), "closed:").strip())
    time.sleep(5)
    verdicts = [v for v in rig.verdicts() if v["rule"] == "ships"]
    return (
        bool(verdicts),
        f"an order 3 s over its limit has {len(violations(verdicts))} violations among "
        f"{len(verdicts)} verdicts",
    )


run(test)
