#!/usr/bin/env python3
"""A bridge's successor goes on after the last event, and a source's order is kept.

One database's clock dates all events, so the bridge states an error of 0, as docs/bridges.md
allows. Each transaction has `paid` and then `shipped`, with one time. The bridge pauses between
two such rows, and its successor goes on with the second. That is done 16 times.

http:    the same over HTTP, with `error_ms=0` and `close=pause`.
control: it pauses between transactions.
"""

import json
import secrets
import time

from rig import CASE, CONTROL, run, standing

RULES = """
event paid(order: key)
event shipped(order: key)
rule paid_first per order { expect shipped only after paid within 1h }
"""

APP = """
public class App {
  static final EventType PAID = EventType.named("paid").key("order");
  static final EventType SHIPPED = EventType.named("shipped").key("order");

  static Emitter start() throws Exception {
    Emitter bridge = Emitter.builder("ledger").ownTimes(Duration.ZERO).declare(PAID, SHIPPED).connect();
    bridge.connected().get();
    return bridge;
  }

  static Emitter restart(Emitter bridge) throws Exception {
    System.out.print(bridge.pause(Duration.ofSeconds(20)) + " ");
    return start();
  }

  public static void main(String[] args) throws Exception {
    boolean isControl = args[0].equals("True");
    Emitter bridge = start();
    for (int i = 0; i < 16; i++) {
      long timeNs = bridge.clusterTimeNs();
      bridge.event(PAID).at(timeNs).set("order", "o" + i).emit();
      bridge.promise(timeNs - 1);
      bridge = isControl ? bridge : restart(bridge);
      bridge.event(SHIPPED).at(timeNs).set("order", "o" + i).emit();
      bridge.promise(timeNs - 1);
      bridge = isControl ? restart(bridge) : bridge;
    }
    System.out.println("closed: " + bridge.close(Duration.ofSeconds(20)));
  }
}
"""  # noqa: E501


def over_http(rig):
    incarnation, sequence = secrets.token_hex(8), 0
    for i in range(16):
        time_ns = rig.get("/v1/time")["time_ns"]
        for event in ("paid", "shipped"):
            pauses = (event == "shipped") == CONTROL
            end = "&close=true" if (i, event) == (15, "shipped") else "&close=pause" * pauses
            status, text, _ = rig.call(
                f"/v1/events?source=ledger&incarnation={incarnation}&sequence={sequence}"
                f"&types=paid,shipped&error_ms=0&promise={time_ns - 1}{end}",
                json.dumps({"event": event, "order": f"o{i}", "time": time_ns}).encode(),
            )
            if status != 200:
                raise RuntimeError(text)
            incarnation, sequence = (
                (secrets.token_hex(8), 0) if pauses else (incarnation, sequence + 1)
            )


def test(rig):
    rig.up(RULES)
    if CASE == "http":
        over_http(rig)
    else:
        print(rig.await_output(rig.java(APP, CONTROL), "closed:", 120).strip())
    time.sleep(4)
    verdicts = rig.verdicts()
    left = standing(verdicts)
    return (
        not left,
        f"16 orders were relayed as paid and then shipped; {len(left)} violations among "
        f"{len(verdicts)} verdicts",
    )


run(test)
