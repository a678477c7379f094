package io.slicewatch.cluster.shard;

import com.dynatrace.hash4j.hashing.Hashing;
import io.slicewatch.cluster.feed.FeedMessage.Delivery;
import io.slicewatch.cluster.shard.StateReader.Part;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.wire.Protocol;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Allows for lanes that have gone on from a restored disk.
 *
 * <p>Such a lane writes new entries at offsets that it had used before, and puts its own gap in the
 * first. A copy that had read the old ones skips that notice, or has passed its place. So each copy
 * makes a gap of its own, from its cuts until now, before it applies any of the new entries.
 */
final class Restores {
  private final Home home;

  /** By lane, the {@link Delivery#doubtfulEnd} that the state allows for. */
  private final Map<Integer, Long> known;

  Restores(Home home, List<Part> state) {
    this.home = home;
    this.known = new TreeMap<>(state.getFirst().doubtfulEnds());
    state.forEach(part -> known.entrySet().retainAll(part.doubtfulEnds().entrySet()));
  }

  Map<Integer, Long> known() {
    return new TreeMap<>(known);
  }

  /** Whether a delivery has the first entries that the copy gets from after a restore. */
  boolean isNews(Delivery delivery) {
    long end = delivery.doubtfulEnd();
    return end != 0
        && delivery.frontier() != null
        && delivery.toOffset() >= end
        && known.getOrDefault(delivery.lane(), 0L) != end;
  }

  void allowFor(Delivery delivery, Parts parts) {
    known.put(delivery.lane(), delivery.doubtfulEnd());
    // Every copy gives it the same ID, so that one dismissal ends it everywhere.
    long id = Hashing.komihash5_0().hashLongLongToLong(delivery.lane(), delivery.doubtfulEnd()) | 1;
    long untilNs = home.services.clock().nowNs() + Protocol.MAX_AHEAD_NS;
    List<String> types = home.typeNames();
    for (int rule = 0; rule < home.program().rules().size(); rule++) {
      if (parts.cutNs(rule) < untilNs) {
        long fromNs = Math.max(0, parts.cutNs(rule) + 1);
        parts.doubt(
            rule, new Gap(id, Gap.SEVERAL_SOURCES, types, fromNs, Gap.Reason.VANISHED), untilNs);
      }
    }
  }
}
