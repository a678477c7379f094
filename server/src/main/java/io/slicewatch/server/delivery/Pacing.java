package io.slicewatch.server.delivery;

import java.time.Duration;

/**
 * Decides when a receiver is called next, and when a notification that fails is set aside.
 *
 * <p>New verdicts, those that were set aside and those that have failed alone each back off by
 * their own failures. So a receiver that is down is spared, and one that fails on some verdicts
 * still gets the others at once.
 */
final class Pacing {
  static final Duration SHORTEST_PAUSE = Duration.ofMillis(500);

  /** Chat services take one call a second. */
  private static final Duration BETWEEN_NOTIFICATIONS = Duration.ofSeconds(1);

  private static final Duration WHILE_HALVING = Duration.ofMillis(100);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(15);

  /** After this many failures in a row, the notification may be what the receiver fails on. */
  private static final int FAILURES_TO_DIVIDE = 4;

  /** Enough to halve a notification down to one verdict and test the receiver, before slowing. */
  private static final int PROMPT_REFUSALS = 12;

  private final DeliveryBacklog backlog;
  private final CallLimit limit = new CallLimit();
  private Duration pause = Duration.ZERO;

  // Since the last success. Lone failures say nothing about the receiver, and are counted apart.
  private int failures;
  private int newFailures;
  private int loneFailures;
  private int allFailures;

  Pacing(DeliveryBacklog backlog) {
    this.backlog = backlog;
  }

  static Duration backOff(int failures) {
    Duration pause = SHORTEST_PAUSE.multipliedBy(1L << Math.clamp(failures - 1L, 0, 10));
    return pause.compareTo(LONGEST_PAUSE) < 0 ? pause : LONGEST_PAUSE;
  }

  /** How long to make no call, after the last answer. */
  Duration pause() {
    return pause;
  }

  void accepted(long nowNanos) {
    limit.accepted(nowNanos);
    loneFailures = backlog.isRetryingLoneFailures() ? 0 : loneFailures;
    backlog.accepted();
    if (failures >= FAILURES_TO_DIVIDE) {
      backlog.rejoin();
    }
    failures = 0;
    allFailures = 0;
    newFailures = 0;
    pause = BETWEEN_NOTIFICATIONS;
  }

  /** Tells whether the notification is set aside. Otherwise it must be tried again as it is. */
  boolean failed(PostFailure failure, long nowNanos) {
    boolean wasReached = failure.status != PostFailure.UNREACHABLE;
    int count = wasReached && backlog.isRetryingLoneFailures() ? ++loneFailures : ++failures;
    boolean isNew = !backlog.isRetrying();
    boolean isLikeOthers = backlog.holdsRefused() && failure.mayRecurForThisBody();
    boolean mayPassAsItIs = isNew && !isLikeOthers && failures < FAILURES_TO_DIVIDE;
    // If it gave up its turn, the same notification might get every turn that the receiver refuses.
    boolean isTooSoon = failure.status == 503 && limit.explainsRefusal(isNew, nowNanos);
    boolean keepsTurn = ++allFailures < failure.triesWhileBusy() || isTooSoon;
    if (!wasReached || keepsTurn || (mayPassAsItIs && !failure.isRefusal())) {
      pause = backOff(keepsTurn ? allFailures : failures);
      return false;
    }
    backlog.refused(String.valueOf(failure.getMessage()), failure.blamesContent());
    boolean isPrompt = failure.mayRecurForThisBody();
    backlog.restUntil(nowNanos + rest(count, isPrompt).toNanos());
    if (!isPrompt && backlog.isRetryingLoneFailures()) {
      backlog.spareReceiver();
    }
    if (isNew) {
      backlog.holdNewUntil(nowNanos + rest(++newFailures, isPrompt).toNanos());
    }
    pause = isPrompt || failure.status == 503 ? WHILE_HALVING : SHORTEST_PAUSE;
    return true;
  }

  private static Duration rest(int count, boolean isPrompt) {
    if (!isPrompt) {
      return backOff(count);
    }
    return count <= PROMPT_REFUSALS ? WHILE_HALVING : backOff(count - PROMPT_REFUSALS);
  }
}
