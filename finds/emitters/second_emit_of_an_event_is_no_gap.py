#!/usr/bin/env python3
""" "An application need not look. Any status but the first is reported as a gap."

A Java service fills in one `Event` and emits it for each order of a parcel. From the second
order on, `emit` returns CLOSED, though the emitter is open. Nothing is logged or counted, there
is no gap, and `flush` says ACCEPTED.

control: it takes a new `Event` for each order.
"""

import time

from rig import CONTROL, run, standing

RULES = """
event paid(order: key)
event shipped(order: key, parcel: key)
rule ships per order { expect paid followed by shipped within 2s }
"""

APP = """
public class App {
  public static void main(String[] args) throws Exception {
    EventType paid = EventType.named("paid").key("order");
    EventType shipped = EventType.named("shipped").key("order").key("parcel");
    Emitter emitter = Emitter.builder("shop").declare(paid, shipped).connect();
    emitter.connected().get();
    for (int order = 0; order < 3; order++) {
      emitter.event(paid).set("order", order).emit();
    }
    Event event = null;
    for (int order = 0; order < 3; order++) {
      event = event == null || args[0].equals("True") ? emitter.event(shipped).set("parcel", "p1") : event;
      System.out.print(event.set("order", order).emit() + " ");
    }
    System.out.println("flush: " + emitter.flush(Duration.ofSeconds(20)) + ", dropped=" + emitter.stats().dropped());
  }
}
"""  # noqa: E501


def test(rig):
    rig.up(RULES)
    said = rig.await_output(rig.java(APP, CONTROL), "dropped=").strip().splitlines()[-1]
    time.sleep(5)
    verdicts = rig.verdicts()
    left = standing(verdicts)
    return not left, f"{said}; {len(left)} violations among {len(verdicts)} verdicts"


run(test)
