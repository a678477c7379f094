#!/usr/bin/env python3
"""`mayRelayAnyType()` is how a bridge can "relay types that you cannot list beforehand".

A Java bridge says that, and relays two `charged` events of one order, which break a rule. Both get
UNDECLARED, as does every later one, so the violation is never reported.

control: the bridge declares the type beforehand.
"""

import time

from rig import CONTROL, run, violations

RULES = """
event charged(order: key, amount: int)
rule limit per order { var total: int = 0
  state start { on charged if total + amount > 100 fail "over the limit"
                on charged set total = total + amount } }
"""

APP = """
public class App {
  public static void main(String[] args) throws Exception {
    EventType charged = EventType.named("charged").key("order").integer("amount");
    EmitterBuilder builder = Emitter.builder("log").ownTimes().mayRelayAnyType();
    Emitter bridge = (args[0].equals("True") ? builder.declare(charged) : builder).connect();
    bridge.connected().get();
    for (int i = 0; i < 20; i++) {
      Thread.sleep(200);
      long timeNs = bridge.clusterTimeNs();
      if (i == 5 || i == 15) {
        System.out.println(bridge.event(charged).at(timeNs).set("order", "o1").set("amount", 80).emit());
      }
      bridge.promise(timeNs - 1);
    }
    System.out.println("closed: " + bridge.close(Duration.ofSeconds(20)) + " " + bridge.stats());
  }
}
"""  # noqa: E501


def test(rig):
    rig.up(RULES)
    output = rig.await_output(rig.java(APP, CONTROL), "closed:")
    print(output.strip())
    time.sleep(4)
    found = len(violations(rig.verdicts()))
    return (
        found == 1,
        f"{output.count('UNDECLARED')} of 2 events were dropped as UNDECLARED; {found} of 1 "
        "violations",
    )


run(test)
