package io.slicewatch.cluster.shard;

import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.engine.MemoryBudget;
import io.slicewatch.engine.order.Inbox;
import io.slicewatch.engine.scout.Scout;
import java.util.Comparator;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a copy's {@link Scout}, and starts it afresh when what it has read is no longer good.
 *
 * <p>Only one copy of a range scouts. Until a fault of that one is noticed, alerts wait for overdue
 * sources as they would with no scout.
 *
 * <p>When the source is back, both twins have the same backlog, and only one need finish it for the
 * scout to be done. So the scouting copy leaves the cores to its twin for as long as that is
 * gaining, and catches up afterwards.
 */
final class Scouting {
  private static final long PROGRESS_PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(200);

  /** A twin that has been silent this long is not waited for. */
  private static final long TWIN_SILENCE_NS = TimeUnit.SECONDS.toNanos(1);

  private final Home home;
  private @Nullable Scout scout;
  private @Nullable Inbox inbox;
  private boolean isChosen;
  private boolean hasRoomToWait;
  private long heardNs;
  private long heardCutNs;
  private boolean isWaiting;
  private boolean toldOfStall;
  private long toldNs;

  Scouting(Home home) {
    this.home = home;
    this.toldNs = home.context.monotonicNs();
    mapChanged();
  }

  void mapChanged() {
    Stream<ShardCopy> me = home.map().shards().stream().filter(c -> c.id() == home.copy.id());
    isChosen =
        Stream.concat(me, home.twins().stream())
            .filter(copy -> copy.live() && home.map().isUp(copy.node()))
            .min(Comparator.comparingLong(copy -> copy.id() * 0x9E37_79B9_7F4A_7C15L))
            .filter(copy -> copy.id() == home.copy.id())
            .isPresent();
  }

  /** Looks a little further ahead of the stalled rules, and tells whether there is more to do. */
  boolean turn(Parts parts, Inbox current, Frontiers frontiers) {
    // A new copy that takes over the choice has yet to read what this one has.
    boolean mayScout = (isChosen || isOut()) && parts.isWhole();
    if (scout != null && !(mayScout && current.equals(inbox) && scout.serves(parts.whole()))) {
      close();
      current.setLatecomers(null);
    }
    if (scout == null && mayScout) {
      scout = new Scout(parts.whole(), home::publish, Scout.PATIENCE_NS, this::borrow);
      inbox = current;
      current.setLatecomers(scout);
    }
    return scout != null && scout.advance(current, frontiers.commonNs(), frontiers.overdue());
  }

  /** Tells the twin how a stall is going, unless this is the copy that scouts. */
  void turned(long leastCutNs, long commonNs, boolean isCatchingUp) {
    long nowNs = home.context.monotonicNs();
    isWaiting &= nowNs - heardNs < TWIN_SILENCE_NS;
    boolean isStalled = leastCutNs < commonNs - Scout.PATIENCE_NS;
    if (scout == null && (isStalled ? nowNs - toldNs >= PROGRESS_PERIOD_NS : toldOfStall)) {
      toldNs = nowNs;
      toldOfStall = isStalled;
      ShardMessage.Progress progress = new ShardMessage.Progress(leastCutNs, isCatchingUp);
      home.twins()
          .forEach(twin -> home.context.send(Address.shard(twin.node(), twin.id()), progress));
    }
  }

  void twinProgressed(ShardMessage.Progress twin, long leastCutNs, long commonNs) {
    if (scout == null || twin.cutNs() < leastCutNs) {
      return;
    }
    long nowNs = home.context.monotonicNs();
    isWaiting = twin.isCatchingUp() && twin.cutNs() - heardCutNs > nowNs - heardNs;
    heardNs = nowNs;
    heardCutNs = twin.cutNs();
    if (twin.cutNs() > leastCutNs && twin.cutNs() >= commonNs - Scout.PATIENCE_NS) {
      scout.standDown(twin.cutNs());
    }
  }

  /** Whether a rule should leave its backlog for later, since the twin is working it off. */
  boolean defers(int rule) {
    return isWaiting && hasRoomToWait && scout != null && scout.isOutFor(rule);
  }

  private boolean borrow(long changeBytes) {
    MemoryBudget budget = home.services.rowBudget();
    long spareBytes = budget.lend(changeBytes);
    // Only the engine's progress lets the scout free anything.
    hasRoomToWait = spareBytes > budget.lentBytes() / 8;
    boolean fits = spareBytes >= 0;
    if (!fits && changeBytes > 0) {
      Shard.LOG.info("{} has no memory to look further ahead of an overdue source", home);
    }
    return fits;
  }

  /** Whether the scout is ahead of some rule. */
  boolean isOut() {
    return scout != null && scout.isOut();
  }

  void close() {
    if (scout != null) {
      scout.close();
      scout = null;
    }
  }
}
