package io.slicewatch.bench;

import static io.slicewatch.bench.Workload.MILLISECOND_NS;
import static io.slicewatch.bench.Workload.SECOND_NS;

import io.slicewatch.emitter.CausalTag;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One thread's share of Tallyfin's load, in an open loop.
 *
 * <p>Time is cut into equal slots, and each takes one event: a step of the script if one is due,
 * else a settlement if one is due, else a new hold. Towards the end, open holds are settled early
 * in place of new ones. So the rate is the same from the first second to the last, and nothing is
 * left open to time out.
 */
final class Player implements LoadPlayer {
  private static final double CAPTURED_SHARE = 0.85;

  private static final long LEAST_OPEN_NS = 50 * MILLISECOND_NS;
  private static final long MOST_OPEN_NS = 20 * SECOND_NS;

  /**
   * The holds that are open at any moment are 5 s of events. So once the rate has fallen to a
   * quarter, they take every slot for 20 s, and any more of them would come near their deadline.
   */
  private static final double STEEPEST_FALL = 4;

  /** An emitter sends a tag's proof only if the tag is younger than this. */
  private static final long PROOF_NS = 1100 * MILLISECOND_NS;

  private final Workload workload;
  private final int index;
  private final Payments payments;
  private final Expectations expectations;
  private final RandomGenerator random;
  private final Accounts accounts;
  private final PlayerScript script = new PlayerScript();
  private final OpenHolds open = new OpenHolds();

  /** The tags of the open holds that will be settled that soon. Only text keeps a proof so long. */
  private final Map<Long, String> tagByHold = new HashMap<>();

  private final @Nullable OldHolds old;
  private final Planter planter;
  private final CrowdProfiles crowds;
  private final @Nullable Churn churn;
  private volatile long maxLagNs;

  Player(
      Workload workload,
      int index,
      Fleet fleet,
      List<Team> teams,
      Ids ids,
      Expectations expectations,
      Target target,
      Consumer<String> log) {
    this.workload = workload;
    this.index = index;
    this.expectations = expectations;
    this.random = new SplittableRandom(Ids.mix(workload.seed()) + index).split();
    this.payments = new Payments(workload, fleet, teams, ids, random, index);
    this.accounts = new Accounts(workload);
    this.old =
        workload.oldShare() > 0 ? new OldHolds(workload, payments, expectations, random) : null;
    this.planter = new Planter(workload, script, payments, expectations, random);
    this.crowds = new CrowdProfiles(workload, script, payments, expectations);
    this.churn =
        workload.has(Profile.CHURN)
            ? new Churn(workload, script, fleet, target, expectations, random, log)
            : null;
  }

  @Override
  public long maxLagNs() {
    return maxLagNs;
  }

  @Override
  public long emitted() {
    return payments.emitted();
  }

  @Override
  public long kept() {
    return payments.emitted() - payments.dropped();
  }

  @Override
  public long latestNs() {
    return payments.latestNs();
  }

  @Override
  public void play(long startNanos, long clusterStartNs) {
    if (workload.has(Profile.FANOUT) && index == 0) {
      crowds.fanOut();
    }
    if (workload.has(Profile.TIMERS)) {
      crowds.leases(clusterStartNs, random);
    }
    if (churn != null) {
      churn.plan(index);
    }
    long endNs = workload.endNs();
    double slotNs = 0;
    while (slotNs < endNs || open.size() + script.stepsLeft() > 0) {
      long nowNs = System.nanoTime() - startNanos;
      if (nowNs < slotNs) {
        LockSupport.parkNanos(Math.max(MILLISECOND_NS / 2, (long) slotNs - nowNs));
        continue;
      }
      maxLagNs = Math.max(maxLagNs, nowNs - (long) slotNs);
      double periodNs = workload.periodNs((long) slotNs);
      double untilNs = Math.min((double) nowNs, slotNs + MILLISECOND_NS);
      planter.plantUntil((long) untilNs);
      for (; slotNs <= untilNs; slotNs += periodNs) {
        fill((long) slotNs, workload.slotsAfter(slotNs));
      }
    }
    if (workload.hasAudit()) {
      payments.audit(workload.players());
    }
  }

  @Override
  public void finish() {
    if (churn != null) {
      churn.finish();
    }
  }

  private void fill(long slotNs, double slotsLeft) {
    if (script.playDue(slotNs)) {
      return;
    }
    boolean ending = slotsLeft < open.size() + script.stepsLeft() + 2;
    if (!ending && old != null && old.playIfDrawn(slotNs)) {
      return;
    }
    if (open.take(ending ? Long.MAX_VALUE : slotNs)) {
      long tag = open.heldAtNs;
      if (tag == CausalTag.NONE) {
        String text = Objects.requireNonNull(tagByHold.remove(open.hold));
        payments.nextFollows(text);
        tag = CausalTag.parse(text);
      }
      long settledNs =
          random.nextDouble() < CAPTURED_SHARE
              ? payments.capture(
                  open.team, open.account, open.hold, Payments.amountOf(open.hold), tag)
              : payments.release(open.team, open.account, open.hold, tag);
      if (Payments.mayMiss(tag + Team.HOLD_NS, settledNs)) {
        expectations.settledLate("hold=" + payments.ids().uuid(open.hold));
      }
    } else if (!ending) {
      long hold = old == null ? payments.fresh(1) : old.add(slotNs);
      int team = payments.anyTeam();
      int account = accounts.draw(random, slotNs);
      long timeNs = payments.hold(team, account, hold, Payments.amountOf(hold), 0);
      long openForNs = drawOpenForNs(slotNs);
      if (openForNs < PROOF_NS) {
        tagByHold.put(hold, CausalTag.format(timeNs));
        timeNs = CausalTag.NONE;
      }
      open.add(slotNs + openForNs, hold, timeNs, account, team);
    }
  }

  /** Before a steep fall of the rate, the holds that no later slot could settle end before it. */
  private long drawOpenForNs(long slotNs) {
    long openForNs = random.nextLong(LEAST_OPEN_NS, MOST_OPEN_NS);
    long untilFallNs = workload.rateFallsNs() - slotNs;
    if (untilFallNs <= 0 || openForNs < untilFallNs) {
      return openForNs;
    }
    double fall = workload.periodNs(workload.rateFallsNs()) / workload.periodNs(slotNs);
    return fall > STEEPEST_FALL && random.nextDouble(fall) > STEEPEST_FALL
        ? random.nextLong(LEAST_OPEN_NS, Math.max(LEAST_OPEN_NS + 1, untilFallNs))
        : openForNs;
  }
}
