package io.slicewatch.server.delivery;

import io.slicewatch.engine.VerdictId;
import io.slicewatch.server.delivery.Notification.Loss;
import java.util.ArrayList;
import java.util.List;

/**
 * The {@link Loss}es of which a destination has yet to be told.
 *
 * <p>A receiver need not know that topic, and {@code status} tells of them too. So they are dropped
 * if it blames them twice, and has taken something else in between.
 */
final class LossNotices {
  /** The cause whose verdict is still tried, unlike those of the others. */
  static final String REFUSED = "refused";

  private static final int MAX_LOSSES = 20;

  private final List<Loss> losses = new ArrayList<>();
  private boolean wereRefused;
  private boolean wereBlamed;
  private boolean othersPassed;

  void add(Loss loss) {
    if (losses.size() < MAX_LOSSES) {
      losses.add(loss);
    } else {
      Loss last = losses.removeLast();
      String cause = loss.cause().equals(REFUSED) ? last.cause() : loss.cause();
      long from = Math.min(loss.from(), last.from());
      long next = Math.max(loss.next(), last.next());
      losses.add(new Loss(cause, from, next, null, "more verdicts were not delivered"));
    }
  }

  /** Takes back the notice of a refused verdict that no longer waits. */
  void remove(VerdictId verdict) {
    if (losses.removeIf(loss -> verdict.toString().equals(loss.id())) && losses.isEmpty()) {
      clear();
    }
  }

  List<Loss> all() {
    return List.copyOf(losses);
  }

  boolean isEmpty() {
    return losses.isEmpty();
  }

  boolean wereRefused() {
    return wereRefused;
  }

  /** The latest cursor, up to an end, from which a new courier would meet every loss again. */
  long firstCursor(long end) {
    return losses.stream()
        .filter(loss -> !loss.cause().equals(REFUSED))
        .mapToLong(Loss::from)
        .reduce(end, Math::min);
  }

  /** Hears that the receiver has accepted these notices, or another notification. */
  void accepted(boolean these) {
    othersPassed = wereBlamed;
    if (these) {
      clear();
    }
  }

  /** Hears that the receiver has refused these notices, or another notification. */
  void refused(boolean these, boolean blamesContent) {
    othersPassed &= blamesContent;
    if (these && othersPassed) {
      clear();
    } else if (these) {
      wereRefused = true;
      wereBlamed |= blamesContent;
    }
  }

  private void clear() {
    losses.clear();
    wereRefused = false;
    wereBlamed = false;
    othersPassed = false;
  }
}
