package io.slicewatch.cluster.shard;

import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.engine.order.Inbox;
import io.slicewatch.engine.scout.Scout;
import java.util.Comparator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a copy's {@link Scout}, and starts it afresh when what it has read is no longer good.
 *
 * <p>Only one copy of a range scouts. While that one is failing, alerts wait for overdue sources as
 * they would with no scout.
 */
final class Scouting {
  private final Home home;
  private @Nullable Scout scout;
  private @Nullable Inbox inbox;
  private boolean isChosen;

  Scouting(Home home) {
    this.home = home;
    mapChanged();
  }

  void mapChanged() {
    Stream<ShardCopy> me = home.map().shards().stream().filter(c -> c.id() == home.copy.id());
    isChosen =
        Stream.concat(me, home.twins().stream())
            .filter(ShardCopy::live)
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

  private boolean borrow(long changeBytes) {
    boolean fits = home.services.rowBudget().lend(changeBytes);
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
