package io.slicewatch.emitter;

import io.slicewatch.emitter.sender.LaneSession;
import io.slicewatch.emitter.sender.Sender;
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
 * several times the cost, for their first minutes or hours. The compiler leaves out any branch that
 * it has not seen taken, and an application that took one would be back in the interpreter. So the
 * rehearsal has new threads, every kind of value, fields out of order and a full buffer.
 */
final class WarmUp {
  /** A short-lived program is gone by then, and pays nothing. */
  private static final long DELAY_NS = 1_000_000_000;

  private static final int ROUNDS = 28;

  /**
   * Two rehearsals stay under the 60,000 turns at which the JVM compiles a loop. A compiled caller
   * would absorb the small public methods, and leave their own code, which applications call,
   * unoptimised.
   */
  private static final int EVENTS_IN_A_ROUND = 1000;

  private static final long PAUSE_NS = 10_000_000;
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int MAX_EVENT_BYTES = 500;
  private static final EventType FIRST =
      EventType.named("first").key("id").key("parent").integer("amount");
  private static final EventType SECOND =
      EventType.named("second").text("parent").key("id").decimal("amount").bool("final");
  private static final List<EventType> TYPES = List.of(FIRST, SECOND, EventType.named("one"));
  private static final UUID ID = new UUID(-1, 12);
  private static final String[] KEYS = {
    ID.toString(), "acct_A1b2C3d4E5f6G7", ID.toString(), "1234567", "a/b@c", "h-1", "é".repeat(70)
  };
  private static final AtomicBoolean STARTED = new AtomicBoolean();

  private WarmUp() {}

  static void startOnce(Sender sender) {
    if (STARTED.compareAndSet(false, true)) {
      start(() -> run(sender));
    }
  }

  private static Thread start(Runnable task) {
    Thread thread = new Thread(task, "slicewatch-warm-up");
    thread.setDaemon(true);
    thread.start();
    return thread;
  }

  private static void run(Sender sender) {
    LockSupport.parkNanos(DELAY_NS);
    if (!sender.clusterTime().isKnown()) {
      // Until the cluster first answers, stamps take another path.
      rehearse(sender);
      while (!sender.clusterTime().isKnown()) {
        LockSupport.parkNanos(DELAY_NS);
      }
    }
    rehearse(sender);
  }

  private static void rehearse(Sender sender) {
    SourceInfo source =
        new SourceInfo("", 0, "", 0, false, TYPES.stream().map(EventType::schema).toList());
    SpoolLayout layout = SpoolLayout.of(source, BUFFER_BYTES, MAX_EVENT_BYTES, 10);
    try {
      for (int round = 0; round < ROUNDS; round++) {
        LaneSession session = sender.rehearse(source, layout);
        Recorder recorder = new Recorder(session, TYPES, MAX_EVENT_BYTES, false, null);
        Emitter emitter = new Emitter(sender, session, recorder, false);
        int locals = round % 12;
        start(() -> emitRound(emitter, locals)).join();
        LockSupport.parkNanos(PAUSE_NS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** An application's threads have thread-locals of their own, which ours must be found among. */
  private static void emitRound(Emitter emitter, int otherLocals) {
    for (int i = 0; i < otherLocals; i++) {
      new ThreadLocal<Emitter>().set(emitter);
    }
    for (int n = 0; n < EVENTS_IN_A_ROUND; n++) {
      Event event = emitter.event(n % 16 == 0 ? SECOND : FIRST);
      event.set("id", KEYS[n % KEYS.length]).set("parent", KEYS[n % 3]).set("amount", n);
      if (n % 16 == 0) {
        event.set("final", n % 32 == 0).set("id", ID).set("id", n).setMillionths("amount", n);
      }
      long tag = emitter.tag() + (n % 10 == 0 ? n : -n);
      event.after(n % 5 == 0 ? tag : CausalTag.NONE).trace(0, n % 7 / 6).emit();
    }
  }
}
