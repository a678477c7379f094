#!/usr/bin/env python3
"""A lift widens an event's bound by as much, and a bound over 1 s is a gap.

A Java bridge relays two tables, and reads `shipped` 4 s behind `paid`. Its promises follow the
slower table, and are all kept. Each order was shipped 0.5 s after it was paid, against a limit
of 2 s.

late:    the bridge promises the present, so each `shipped` breaks its promise, and must be refused.
control: the same events and promises go over HTTP.
"""

import json
import time

from rig import CASE, CONTROL, run, standing, violations

RULES = """
event paid(order: key)
event shipped(order: key)
rule ships per order { expect paid followed by shipped within 2s }
"""

APP = """
public class App {
  public static void main(String[] args) throws Exception {
    EventType paid = EventType.named("paid").key("order");
    EventType shipped = EventType.named("shipped").key("order");
    Emitter bridge = Emitter.builder("tables").ownTimes().declare(paid, shipped).connect();
    bridge.connected().get();
    long behindNs = Long.parseLong(args[0]);
    long[] paidNs = new long[40];
    for (int i = 0; i < 90; i++) {
      Thread.sleep(200);
      long nowNs = bridge.clusterTimeNs();
      if (i < 40) {
        paidNs[i] = nowNs;
        bridge.event(paid).at(nowNs).set("order", "o" + i).emit();
      }
      if (i >= 20 && i < 60) {
        bridge.event(shipped).at(paidNs[i - 20] + 500_000_000).set("order", "o" + (i - 20)).emit();
      }
      bridge.promise(nowNs - behindNs);
    }
    System.out.println("closed: " + bridge.close(Duration.ofSeconds(20)) + " " + bridge.stats());
  }
}
"""


def over_http(rig, behind_ns):
    paid_ns, sequence = {}, 0
    for i in range(91):
        now_ns, events = rig.get("/v1/time")["time_ns"], []
        if i < 40:
            paid_ns[i] = now_ns
            events.append({"event": "paid", "order": f"o{i}", "time": now_ns})
        if 20 <= i < 60:
            events.append(
                {"event": "shipped", "order": f"o{i - 20}", "time": paid_ns[i - 20] + 500_000_000}
            )
        query = f"source=tables&incarnation=1&sequence={sequence}&types=paid,shipped&promise={now_ns - behind_ns}"  # noqa: E501
        status, text, _ = rig.call(
            f"/v1/events?{query}" + "&close=true" * (i == 90),
            "\n".join(map(json.dumps, events)).encode(),
        )
        if status not in (200, 422):
            raise RuntimeError(text)
        sequence += len(events)
        time.sleep(0.2)


def test(rig):
    rig.up(RULES)
    time.sleep(7)
    behind_ns = 1 if CASE == "late" else 6_000_000_000
    if CONTROL:
        over_http(rig, behind_ns)
    else:
        print(rig.await_output(rig.java(APP, behind_ns), "closed:").strip())
    time.sleep(6)
    verdicts = rig.verdicts()
    left = standing(verdicts)
    for verdict in left[:1] + [v for v in verdicts if v["verdict"] != "violation"][:1]:
        print(json.dumps(verdict))
    return not left, (
        f"40 orders were shipped in time; {len(left)} violations stand, with"
        f" {len(verdicts) - len(violations(verdicts))} inconclusive verdicts"
    )


run(test)
