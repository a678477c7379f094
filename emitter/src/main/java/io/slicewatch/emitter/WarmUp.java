package io.slicewatch.emitter;

import io.slicewatch.emitter.sender.Sender;
import io.slicewatch.emitter.sender.Session;
import io.slicewatch.emitter.spool.SpoolLayout;
import io.slicewatch.wire.SourceInfo;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * Has the JVM compile {@code emit}, by emitting into a scratch spool in the background.
 *
 * <p>Most services emit a few events a second. Left alone, they would run the interpreter, at
 * several times the cost, for their first minutes or hours.
 */
final class WarmUp {
  /** A short-lived program is gone by then, and pays nothing. */
  private static final long DELAY_NS = 1_000_000_000;

  private static final int ROUNDS = 30;
  private static final int EVENTS_IN_A_ROUND = 1000;
  private static final long PAUSE_NS = 10_000_000;
  private static final int SPOOL_BYTES = 96 * ROUNDS * EVENTS_IN_A_ROUND;
  private static final List<EventType> TYPES =
      List.of(
          EventType.named("first").key("id").key("parent").integer("amount"),
          EventType.named("second").key("id").text("parent").decimal("amount"));
  private static final AtomicBoolean STARTED = new AtomicBoolean();

  private WarmUp() {}

  static void startOnce(Sender sender) {
    if (STARTED.compareAndSet(false, true)) {
      Thread thread = new Thread(() -> run(sender), "slicewatch-warm-up");
      thread.setDaemon(true);
      thread.start();
    }
  }

  private static void run(Sender sender) {
    do {
      LockSupport.parkNanos(DELAY_NS);
    } while (!sender.clusterTime().isKnown());
    SourceInfo source =
        new SourceInfo("", 0, "", 0, false, TYPES.stream().map(EventType::schema).toList());
    Session session = sender.rehearse(source, SpoolLayout.of(source, SPOOL_BYTES, 100, 0));
    Emitter emitter = new Emitter(sender, session, new Recorder(session, TYPES, 100, false), false);
    String[] keys = {new UUID(-1, 12).toString(), "acct_A1b2C3", "1234567", "a/b@c"};
    for (int round = 0; round < ROUNDS; round++) {
      for (int i = 0; i < EVENTS_IN_A_ROUND; i++) {
        emit(emitter, keys[i % keys.length], i);
      }
      LockSupport.parkNanos(PAUSE_NS);
    }
  }

  private static void emit(Emitter emitter, String key, int n) {
    emitter
        .event(TYPES.get(n % 3 % 2))
        .set("id", key)
        .set("parent", key)
        .set("amount", n)
        .after(n % 5 == 0 ? emitter.tag() + n : CausalTag.NONE)
        .trace(0, n % 7)
        .emit();
  }
}
