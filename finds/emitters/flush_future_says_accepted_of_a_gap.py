#!/usr/bin/env python3
"""`flush` says ACCEPTED only if all was, and the futures say the same.

(default) One thread, as in an event loop, emits each request's event and takes `flushAsync()` for
          it. The second event lacks a field that the rule needs, so the cluster refuses it.
retry:    A new source is cut off, so that its event will be refused as late. The application
          waits for
          `flushAsync().get(1 s)`, and asks again after each timeout.
control:  each event has a blocking `flush(limit)` instead.
"""

import re
import time

from rig import CASE, CONTROL, run

RULES = """
event hold(hold: key, amount: int)
rule small per hold { state start { on hold if amount > 100 fail "too much" } }
"""

APP = """
public class App {
  public static void main(String[] args) throws Exception {
    boolean blocks = args[1].equals("True");
    EventType hold = EventType.named("hold").key("hold").integer("amount").optional("amount");
    Emitter emitter = Emitter.builder("ledger").actsOnceAccepted().declare(hold).connect();
    if (args[0].equals("retry")) {
      System.out.println(emitter.event(hold).set("hold", "late").set("amount", 1).emit());
      Delivery answer = Delivery.PENDING;
      for (int tries = 0; tries < 60 && answer == Delivery.PENDING; tries++) {
        try {
          answer = blocks ? emitter.flush(Duration.ofSeconds(1)) : emitter.flushAsync().get(1, TimeUnit.SECONDS);
        } catch (TimeoutException notYet) {
        }
      }
      System.out.println("refused event: " + answer);
    } else {
      emitter.connected().get();
      for (int round = 0; round < 10; round++) {
        emitter.event(hold).set("hold", "good" + round).set("amount", 1).emit();
        var good = blocks ? CompletableFuture.completedFuture(emitter.flush(Duration.ofSeconds(20))) : emitter.flushAsync();
        emitter.event(hold).set("hold", "bad" + round).emit();
        var bad = blocks ? CompletableFuture.completedFuture(emitter.flush(Duration.ofSeconds(20))) : emitter.flushAsync();
        System.out.println("good event: " + good.get() + ", refused event: " + bad.get());
      }
    }
    System.out.println("done " + emitter.stats());
  }
}
"""  # noqa: E501


def test(rig):
    rig.up(RULES)
    if CASE == "retry":
        rig.cut(5000)
    app = rig.java(APP, CASE, CONTROL, group=5000)
    if CASE == "retry":
        rig.await_output(app, "BUFFERED")
        time.sleep(4)
        rig.heal()
    output = rig.await_output(app, "done ", 90)
    print(output)
    answers = re.findall(r"refused event: (\w+)", output)
    refused = int(re.search(r"refused=(\d+)", output)[1])
    if refused != len(answers):
        raise RuntimeError(f"the cluster refused {refused} events, and not {len(answers)}")
    wrong = answers.count("ACCEPTED")
    return (
        not wrong,
        f"the cluster refused {refused} events; the flush after {wrong} of them said ACCEPTED",
    )


run(test)
