package io.slicewatch.server.delivery;

import io.slicewatch.engine.Verdict;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One call to a receiver.
 *
 * @param from a cursor at or before the first of its verdicts
 * @param next a cursor after the last
 */
record Notification(Subject subject, long from, long next, List<Group> groups, List<Loss> losses) {
  /**
   * One rule's verdicts.
   *
   * @param count how many there are
   * @param verdicts those that are spelt out, at least one
   */
  record Group(long count, List<Verdict> verdicts) {
    Verdict.Rule rule() {
      return verdicts.getFirst().rule();
    }
  }

  /**
   * Verdicts between two cursors that will not be delivered, or one that the receiver keeps
   * refusing.
   *
   * @param cause {@code refused}, {@code expired}, {@code lost} or {@code unreadable}
   * @param id the verdict that was refused
   */
  record Loss(String cause, long from, long next, @Nullable String id, String summary) {}
}
