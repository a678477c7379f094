package io.slicewatch.cluster.shard;

import io.slicewatch.cluster.feed.FeedMessage.Delivery;
import io.slicewatch.cluster.map.Loss;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Holds a copy back, where a lane's log has lost entries, until it has judged all that came before
 * them.
 *
 * <p>The gap for the lost entries starts at the copy's cuts. If a copy that has just loaded a
 * checkpoint went straight on, it would doubt steps for which it has every event, and whose
 * verdicts are stored. A delivery that is ignored here is only delayed, since the next one makes
 * the copy ask for it again.
 */
final class LossWaits {
  /** A copy that gets no further, as when another lane is down, goes on with the wider gap. */
  private static final long PATIENCE_NS = TimeUnit.SECONDS.toNanos(10);

  private final ShardSite site;
  private final ShardIntake intake;
  private final Parts parts;
  private final BooleanSupplier hasJudgedAll;
  private final Map<Integer, Long> lostFromByLane = new HashMap<>();
  private long sumOfCuts = Long.MAX_VALUE;
  private long movedNs;

  /** {@code hasJudgedAll} tells whether every rule is as far as its frontier lets it be. */
  LossWaits(ShardSite site, ShardIntake intake, Parts parts, BooleanSupplier hasJudgedAll) {
    this.site = site;
    this.intake = intake;
    this.parts = parts;
    this.hasJudgedAll = hasJudgedAll;
  }

  boolean passesOver(Delivery delivery) {
    Loss loss = delivery.loss();
    if (loss != null) {
      lostFromByLane.put(delivery.lane(), loss.fromOffset());
    }
    Long lostFrom = lostFromByLane.get(delivery.lane());
    LaneInput lane = intake.lane(delivery.lane());
    if (lostFrom == null || lane == null || lane.nextOffset() != lostFrom) {
      return false;
    }
    boolean isThere =
        intake.frontiers().commonNs() >= lane.commonNs() && hasJudgedAll.getAsBoolean();
    return !isThere && isGettingOn();
  }

  private boolean isGettingOn() {
    long sum = 0;
    for (int rule = 0; rule < site.program().rules().size(); rule++) {
      sum += parts.cutNs(rule);
    }
    long nowNs = site.context.monotonicNs();
    movedNs = sum == sumOfCuts ? movedNs : nowNs;
    sumOfCuts = sum;
    return nowNs - movedNs < PATIENCE_NS;
  }
}
