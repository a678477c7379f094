#!/usr/bin/env python3
"""A killed bridge's events are applied in the order of emission, if its host has an agent.

A bridge with `mayRelayAnyType()` relays 60 numbered events of 12 types, all of one time, as
the rows of a transaction are, and is killed.
An agent adopts its spools, and the bridge is started again. The rule `ticks` is kept, and the rule
`first` is broken 11 times.

exact    Its times have no error.
lives    It is not killed.
cut      It is cut off from the cluster while it relays them.
control  It declares the types beforehand.
"""

import sys
import time

from rig import CONTROL, run, standing

TYPES = [f"t{i}" for i in range(12)]
RULES = "".join(f"event {name}(k: key, n: int)\n" for name in TYPES)
RULES += """rule ticks per k { var next: int = 0 state start {
  on ALL if n != next set next = n + 1 fail f"{n} in place of {next}"
  on ALL set next = n + 1 } }
""".replace("ALL", " or ".join(TYPES))
RULES += "".join(
    f"rule first{i} per k {{ state start {{ on t{i} -> seen }}"
    f' state seen {{ on t{i + 1} fail "after t{i}" -> done after 1h -> done }} }}\n'
    for i in range(11)
)

APP = """
public class App {
  static EventType type(int i) { return EventType.named("t" + i).key("k").integer("n"); }
  public static void main(String[] args) throws Exception {
    Duration error = Duration.ofMillis(args[2].contains("exact") ? 0 : 50);
    EmitterBuilder builder = Emitter.builder("log").ownTimes(error).mayRelayAnyType();
    for (int i = 0; i < (args[0].equals("True") ? 12 : 1); i++) builder.declare(type(i));
    Emitter bridge = builder.connect();
    bridge.connected().get();
    Thread.sleep(300);
    bridge.promise(bridge.clusterTimeNs());
    Thread.sleep(300);
    System.out.println("connected");
    while (args[1].equals("idle")) {
      bridge.promise(bridge.clusterTimeNs());
      Thread.sleep(100);
    }
    System.in.read();
    long firstNs = bridge.clusterTimeNs();
    Thread.sleep(400);
    for (int n = 0; n < 60; n++) {
      System.out.println(bridge.event(type(n / 5)).at(firstNs).set("k", "k").set("n", n).emit());
    }
    if (args[2].contains("lives")) bridge.pause(Duration.ofSeconds(20));
    System.out.println("emitted");
    Runtime.getRuntime().halt(1);
  }
}
"""


def test(rig):
    rig.up(RULES)
    rig.agent()
    app = rig.java(APP, CONTROL, "relay", sys.argv[1:], group=7000)
    rig.await_output(app, "connected")
    if "cut" in sys.argv:
        rig.cut(7000)
    rig.tell(app)
    kept = rig.await_output(app, "emitted").count("BUFFERED")
    app.wait()
    rig.heal()
    time.sleep(4)
    rig.await_output(rig.java(APP, CONTROL, "idle", sys.argv[1:]), "connected")
    time.sleep(5)
    verdicts = rig.verdicts()
    for v in verdicts[:25]:
        print(v["rule"], v["verdict"], v.get("message"), v.get("reason", "")[:60])
    print(rig.command("sources"))
    ticks = [v["verdict"] for v in verdicts if v["rule"] == "ticks"]
    told = {v["rule"] for v in verdicts} - {"ticks"}
    return (
        not ticks and len(standing(verdicts)) == 11,
        f"{kept} events were buffered. The kept rule has {ticks.count('violation')} violations and "
        f"{ticks.count('inconclusive')} suspects. {11 - len(told)} of 11 failures have none, "
        f"and {len(standing(verdicts))} are violations",
    )


run(test)
