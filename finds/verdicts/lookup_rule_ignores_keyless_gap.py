#!/usr/bin/env python3
"""An event that lacks a key is a gap for every rule that uses its type, never a false violation.

A rule that uses a look-up is never told of that gap. It reports a violation, and no gap at all.

  (no argument)  A key is added to an event, and a second rule starts to use it. One Java service
  does not send it yet.
  origin         The event that is looked up has the key under another name.
  dropped        The service sends a key as a `text`, which is allowed, and its emitter drops one
                 event that is too large.
  control        The service sends the keys. With `dropped`, it sends them as keys, and the event
                 is still dropped.
"""

from rig import ARGS, CONTROL, S, cluster, run, show, standing

RULES = """
event opened(user: key, login: key)
event closed(login: key%s) with user from last opened by login within 30d
rule logs_out per user { expect opened followed by closed within 3s }
rule login_ends per login { expect opened followed by closed within 3s }

event ordered(order: key)
event packed(order: key, parcel: key)
event delivered(parcel: key) with order from last packed by parcel within 30d
rule order_arrives per order { expect ordered followed by delivered within 3s }
"""
NEW_RULE = "rule one_logout per device { expect closed at most once in any 1s }"

APP = """
import io.slicewatch.emitter.*;
public class App {
  public static void main(String[] args) throws Exception {
    boolean hasDevice = !args[1].equals("asker");
    String orderField = args[1].equals("origin") ? "order_id" : "order";
    EventType opened = EventType.named("opened").key("user").key("login");
    boolean drops = args[1].startsWith("dropped");
    EventType closed = EventType.named("closed").text("note");
    closed = args[1].equals("dropped") ? closed.text("login") : closed.key("login");
    closed = hasDevice ? closed.key("device") : closed;
    EventType ordered = EventType.named("ordered").key("order");
    EventType packed = EventType.named("packed").key(orderField).key("parcel");
    EventType delivered = EventType.named("delivered").key("parcel");
    try (Emitter emitter = Emitter.builder("app").cluster(args[0])
        .declare(opened).declare(closed).declare(ordered).declare(packed).declare(delivered).connect()) {
      while (!emitter.isWatched()) Thread.sleep(50);
      emitter.event(opened).set("user", "u1").set("login", "l1").emit();
      emitter.event(ordered).set("order", "o1").emit();
      Thread.sleep(200);
      var event = emitter.event(closed).set("login", "l1").set("note", "x".repeat(drops ? 20_000 : 1));
      (hasDevice ? event.set("device", "d1") : event).emit();
      emitter.event(packed).set(orderField, "o1").set("parcel", "p1").emit();
      Thread.sleep(200);
      emitter.event(delivered).set("parcel", "p1").emit();
      System.out.println(emitter.flush(java.time.Duration.ofSeconds(10)));
    }
  }
}
"""  # noqa: E501


def main():
    with cluster() as running:
        running.apply(RULES % "")
        running.apply(RULES % ", device: key" + NEW_RULE)
        case = (
            "dropped" + " with keys" * CONTROL
            if "dropped" in ARGS
            else "control"
            if CONTROL
            else "origin"
            if "origin" in ARGS
            else "asker"
        )
        print("flush:", running.java(APP, case).strip())
        running.judged(running.now() + 3 * S)
        verdicts = running.verdicts()
        show(verdicts)
        for each in standing(verdicts):
            told = any(other["rule"] == each["rule"] and other.get("gaps") for other in verdicts)
            return (
                f"the service kept every rule, but {each['rule']} reports the violation "
                f"{each['message']!r}"
                f"{'' if told else ', and no gap'}"
            )


run(main)
