package io.slicewatch.bench;

import static io.slicewatch.bench.Team.CLOSING_NS;
import static io.slicewatch.bench.Team.HOLD_NS;
import static io.slicewatch.bench.Workload.MILLISECOND_NS;
import static io.slicewatch.bench.Workload.SECOND_NS;

import java.util.random.RandomGenerator;

/**
 * Plants violations of every kind, and accounts that close. Each story keeps seconds away from any
 * deadline that it does not mean to miss, and is tagged step to step or spaced beyond the clocks'
 * bounds, so that no verdict hangs on a race.
 */
final class Planter {
  private static final double STORIES_PER_SECOND = 100;
  private static final double MAX_STORIES_PER_EVENT = 0.005;
  private static final double CLOSING_SHARE = 0.2;

  /** A run shorter than a hold's deadline still waits for a few of them. */
  private static final long LATEST_DEADLINE_OF_SHORT_RUN_NS = 31 * SECOND_NS;

  private final Workload workload;
  private final PlayerScript script;
  private final Payments payments;
  private final Accounts accounts;
  private final Expectations expectations;
  private final RandomGenerator random;
  private final double meanPauseNs;
  private final long leastStepNs;
  private long nextNs;

  Planter(
      Workload workload,
      PlayerScript script,
      Payments payments,
      Expectations expectations,
      RandomGenerator random) {
    this.workload = workload;
    this.script = script;
    this.payments = payments;
    this.accounts = new Accounts(workload);
    this.expectations = expectations;
    this.random = random;
    double perSecond =
        Math.min(
            STORIES_PER_SECOND,
            Math.max(workload.rate() * MAX_STORIES_PER_EVENT, Math.min(2, workload.rate() / 10.0)));
    this.meanPauseNs = SECOND_NS * workload.players() / perSecond;
    this.leastStepNs = (workload.has(Profile.UNTAGGED) ? 200 : 50) * MILLISECOND_NS;
    this.nextNs = pause();
  }

  /** Writes the stories that begin by this time into the script. */
  void plantUntil(long nowNs) {
    for (; nextNs <= nowNs; nextNs += pause()) {
      long roomNs = Math.min(20 * SECOND_NS, workload.endNs() - nextNs);
      if (roomNs < 10 * leastStepNs) {
        continue;
      }
      if (random.nextDouble() < CLOSING_SHARE) {
        closeAccount(nextNs, roomNs);
      } else {
        breakHold(nextNs, roomNs);
      }
    }
  }

  private void breakHold(long atNs, long roomNs) {
    Story story = new Story(payments, expectations, accounts.draw(random, atNs), atNs);
    long hold = payments.fresh(1);
    long firstNs = atNs + within(roomNs / 2);
    long secondNs = firstNs + within(roomNs / 2);
    int kind = random.nextInt(5);
    if (kind == 0
        && atNs + HOLD_NS <= Math.max(workload.endNs(), LATEST_DEADLINE_OF_SHORT_RUN_NS)) {
      script.at(
          atNs,
          now ->
              story.expect(
                  Alert.DEADLINE,
                  "hold_settled_once",
                  story.ofHold(hold),
                  Team.NOT_SETTLED,
                  story.hold(hold).plus(HOLD_NS),
                  now + HOLD_NS));
    } else if (kind == 1 && workload.hasTotal()) {
      exceedLimit(atNs, firstNs, secondNs);
    } else if (kind <= 2) {
      script.at(atNs, _ -> story.hold(hold));
      script.at(
          firstNs,
          now ->
              story.expect(
                  Alert.EVENT,
                  "capture_within_hold",
                  story.ofHold(hold),
                  "captured more than was held",
                  story.capture(hold, 1),
                  now));
    } else if (kind == 3) {
      script.at(atNs, _ -> story.hold(hold));
      script.at(firstNs, _ -> story.capture(hold, 0));
      script.at(
          secondNs,
          now ->
              story.expect(
                  Alert.EVENT,
                  "hold_settled_once",
                  story.ofHold(hold),
                  "released after capture",
                  story.release(hold),
                  now));
    } else {
      script.at(atNs, _ -> story.hold(hold));
      script.at(firstNs, _ -> story.release(hold));
      script.at(
          secondNs,
          now ->
              story.expect(
                  Alert.EVENT,
                  "hold_settled_once",
                  story.ofHold(hold),
                  "captured after release",
                  story.capture(hold, 0),
                  now));
    }
  }

  private void exceedLimit(long atNs, long secondHoldNs, long releaseNs) {
    Story story = new Story(payments, expectations, payments.fresh(1), atNs);
    long hold = payments.fresh(2);
    script.at(atNs, _ -> story.hold(hold, Team.LIMIT / 2));
    script.at(
        secondHoldNs,
        now ->
            story.expect(
                Alert.EVENT,
                "account_within_limit",
                story.ofAccount(),
                "over the limit",
                story.hold(hold + 1, Team.LIMIT / 2 + 1),
                now));
    script.at(releaseNs, _ -> story.release(hold));
    script.at(releaseNs, _ -> story.release(hold + 1));
  }

  /** An account with two open holds closes. One is always released in time. */
  private void closeAccount(long atNs, long roomNs) {
    Story story = new Story(payments, expectations, payments.fresh(1), atNs);
    long hold = payments.fresh(3);
    long stepNs = Math.min(roomNs / 4, 2 * SECOND_NS);
    long closeNs = atNs + within(stepNs);
    long firstNs = closeNs + within(stepNs);
    long secondNs = firstNs + within(stepNs);
    long thirdNs = secondNs + within(stepNs);
    int kind = random.nextInt(4);
    script.at(atNs, _ -> story.aside(() -> story.hold(hold)));
    script.at(atNs, _ -> story.hold(hold + 1));
    script.at(firstNs, _ -> story.aside(() -> story.release(hold)));
    if (kind == 0 && roomNs >= 16 * SECOND_NS) {
      script.at(
          closeNs,
          now -> {
            EffectiveTime deadline = story.close().plus(CLOSING_NS);
            story.expect(
                Alert.DEADLINE,
                "holds_end_with_account",
                story.ofBoth(hold + 1),
                Team.STILL_OPEN,
                deadline,
                now + CLOSING_NS);
            script.once(
                closeNs + CLOSING_NS + 4 * SECOND_NS,
                () -> payments.isWellPast(deadline.latestNs()),
                _ -> story.releaseOverdue(hold + 1));
          });
      return;
    }
    script.at(closeNs, _ -> story.close());
    if (kind <= 1) {
      script.at(
          firstNs,
          now ->
              story.expect(
                  Alert.EVENT,
                  "holds_end_with_account",
                  story.ofBoth(hold + 1),
                  "captured after the account closed",
                  story.capture(hold + 1, 0),
                  now));
      return;
    }
    script.at(firstNs, _ -> story.aside(() -> story.release(hold + 1)));
    if (kind == 2) {
      script.at(
          secondNs,
          now ->
              story.expect(
                  Alert.EVENT,
                  "no_hold_on_closed_account",
                  story.ofAccount(),
                  "new hold on a closed account",
                  story.hold(hold + 2),
                  now));
    } else {
      script.at(secondNs, _ -> story.reopen());
      script.at(secondNs, _ -> story.hold(hold + 2));
    }
    script.at(thirdNs, _ -> story.capture(hold + 2, 0));
  }

  private long within(long limitNs) {
    return random.nextLong(leastStepNs, limitNs);
  }

  private long pause() {
    return (long) (random.nextExponential() * meanPauseNs);
  }
}
