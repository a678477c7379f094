package io.slicewatch.server.delivery;

import io.slicewatch.cluster.verdicts.VerdictBatch;
import io.slicewatch.engine.Verdict;
import io.slicewatch.server.api.Trouble;
import io.slicewatch.server.api.VerdictLog;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.Predicate;

/** Speaks one kind of destination's protocol. A call that throws may be made again. */
interface Receiver {
  /** The console's address has no path. */
  static Receiver of(
      Destination destination,
      VerdictLog log,
      String cluster,
      String console,
      Predicate<VerdictBatch> isMuted,
      IntSupplier level) {
    return switch (destination.kind()) {
      case WEBHOOK -> new Webhook(destination, cluster, System::nanoTime);
      case ALERTMANAGER -> new Alertmanager(destination, log, cluster, console, isMuted, level);
      case SLACK -> new Slack(destination, console);
      case PAGERDUTY -> new PagerDuty(destination, log, cluster, console, level);
    };
  }

  /** Reads what the last courier has left in the verdict log, before any verdict is given. */
  default void takeOver() {}

  /**
   * Gets no more verdicts, and another courier may have been at work for a while. Does not block.
   */
  default void stepDown() {}

  /** Whether a violation that is read again has had its alert, and that has been ended. */
  default boolean isOver(VerdictBatch violation) {
    return false;
  }

  void send(Notification notification) throws PostFailure, InterruptedException;

  /** Tells it all the present troubles, every few seconds, whether or not they have changed. */
  void send(List<Trouble> troubles) throws PostFailure, InterruptedException;

  /** Tells it the troubles that a node with no leader sees. Any other may still last. */
  default void standIn(List<Trouble> troubles) throws PostFailure, InterruptedException {
    send(troubles);
  }

  /** Sends something that is plainly a test. */
  void test() throws PostFailure, InterruptedException;

  /** Another node reports the troubles, so what this one last told may no longer stand. */
  default void othersTellTroubles(List<Trouble> present) {}

  /** Gives a withdrawal from the page at a cursor, even if no notification will spell it out. */
  default void withdrawn(Verdict withdrawal, long from) {}

  /**
   * Gives an ending when it is read. An ending or a withdrawal also comes here after each try to
   * send a violation that it ends.
   */
  default void ended(Verdict news) {}

  /** Whether it has calls to make that no violation should wait for. */
  default boolean hasPutOffCalls() {
    return false;
  }

  /** Makes a few of those. */
  default void makePutOffCalls() throws PostFailure, InterruptedException {}

  /** Says that every verdict before a cursor has been in a notification that it accepted. */
  default void sentUpTo(long cursor) {}

  /** The cursor before which the other end has heard of everything that was sent. */
  default long toldUpTo(long sent) {
    return sent;
  }

  /** Sends again what the other end may have forgotten. Is called every ten seconds. */
  default void remind() throws PostFailure, InterruptedException {}

  /** The cursor before which nothing needs to be sent again, given that up to {@code sent} was. */
  default long settledUpTo(long sent) {
    return sent;
  }
}
