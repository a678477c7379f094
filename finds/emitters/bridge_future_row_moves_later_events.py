#!/usr/bin/env python3
"""A time over 1 s ahead is refused, is a gap, and harms no other event.

A Java bridge does what docs/bridges.md shows for each row: `at(timeNs)`, then `promise(timeNs -
1)`. Two rows of an unrelated type come from a machine whose clock is 20 s fast, and get FUTURE.
All other rows have true times, and each order is shipped 1 s after it was paid, against a limit
of 3 s.

one:     there is one such row, an hour ahead, and the bridge reads its log 1 s behind. It goes
         on to
         promise the present for that hour, so every later event is refused as late.
control: those rows have true times too.
"""

import json
import re
import time

from rig import CASE, CONTROL, run, standing

RULES = """
event paid(order: key)
event shipped(order: key)
event viewed(page: key)
rule ships per order { expect paid followed by shipped within 3s }
rule few_views per page { expect viewed at most 5 times in any 1s }
"""

APP = """
public class App {
  static Emitter bridge;

  static EmitStatus relay(EventType type, String field, String key, long timeNs) {
    EmitStatus status = bridge.event(type).at(timeNs).set(field, key).emit();
    bridge.promise(timeNs - 1);
    return status;
  }

  public static void main(String[] args) throws Exception {
    EventType paid = EventType.named("paid").key("order");
    EventType shipped = EventType.named("shipped").key("order");
    EventType viewed = EventType.named("viewed").key("page");
    bridge = Emitter.builder("log").ownTimes().declare(paid, shipped, viewed).connect();
    bridge.connected().get();
    boolean isOne = args[1].equals("one");
    long behindNs = isOne ? 1_000_000_000 : 0;
    Thread.sleep(1000);
    for (int i = 0; i < 45; i++) {
      Thread.sleep(200);
      if (i < 40) {
        relay(paid, "order", "o" + i, bridge.clusterTimeNs() - behindNs);
      }
      if (i >= 5) {
        relay(shipped, "order", "o" + (i - 5), bridge.clusterTimeNs() - behindNs);
      }
      for (int row = 0; i == 10 && row < (isOne ? 1 : 2); row++) {
        try {
          long timeNs = bridge.clusterTimeNs() - behindNs + Long.parseLong(args[0]);
          System.out.println(relay(viewed, "page", "p" + row, timeNs));
        } catch (IllegalArgumentException refusedPromise) {
          System.out.println(refusedPromise);
        }
      }
    }
    System.out.println("closed: " + bridge.close(Duration.ofSeconds(60)) + " " + bridge.stats());
  }
}
"""


def test(rig):
    rig.up(RULES)
    ahead_s = 0 if CONTROL else 3600 if CASE == "one" else 20
    output = rig.await_output(rig.java(APP, ahead_s * 10**9, CASE), "closed:", 100)
    print(output.strip())
    # A promise may rightly be cut to 1 s ahead, which costs the events of 2 s.
    refused = int(re.search(r"refused=(\d+)", output)[1])
    time.sleep(6)
    verdicts = [v for v in rig.verdicts() if v["rule"] == "ships"]
    left = standing(verdicts)
    for verdict in verdicts[:1]:
        print(json.dumps(verdict))
    return not left and refused <= 24, (
        f"40 orders were shipped in time; {refused} of their 80 events were refused, and "
        "their rule has"
        f" {len(left)} violations that stand, and {len(verdicts) - len(left)} other verdicts"
    )


run(test)
