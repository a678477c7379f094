package io.slicewatch.cluster.control.balance;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.shard.ShardLoad;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the copies that stay behind while their twins keep up. No alert shows it until the twin is
 * lost. The twin proves that the range is not too much for a thread, so it is the node that has too
 * much, whatever its copies and lanes report: other programs may be taking its cores.
 *
 * <p>Such a node gets a <em>handicap</em>, and counts as smaller. Otherwise it would look idle once
 * it is relieved, and be given the work back.
 */
final class Stranded {
  private static final long BEHIND_NS = Duration.ofSeconds(2).toNanos();
  private static final int SECONDS_TO_JUDGE = 8;

  /** A live copy that will have caught up within this is left to do so. */
  private static final int SECONDS_TO_CATCH_UP = 40;

  /** A new copy has the time of its loading to make up, and would have that again elsewhere. */
  private static final int SECONDS_FOR_A_NEW_COPY = 160;

  private static final double HANDICAP = 0.75;
  private static final double LEAST_WORTH = 0.3;

  /** One handicap wears off in about twenty minutes. */
  private static final double RECOVERY_A_SECOND = 0.0002;

  private record Watch(long firstLagNs, int seconds, boolean stranded) {}

  private Map<Long, Watch> watches = Map.of();
  private final Map<Integer, Double> worth = new TreeMap<>();

  /** Moves on by a second, given each copy's latest report. */
  void advance(ClusterMap map, List<Range> ranges, LongFunction<@Nullable ShardLoad> reports) {
    Map<Long, Watch> next = new HashMap<>();
    Set<Integer> newlyStranded = new TreeSet<>();
    for (Range range : ranges) {
      for (int i = 0; i < 2; i++) {
        ShardCopy copy = range.copies().get(i);
        ShardCopy twin = range.copies().get(1 - i);
        ShardLoad own = map.isUp(copy.node()) ? reports.apply(copy.id()) : null;
        ShardLoad twins = twin.live() && map.isUp(twin.node()) ? reports.apply(twin.id()) : null;
        if (own != null && twins != null && own.lagNs() - twins.lagNs() > BEHIND_NS) {
          Watch old = watches.getOrDefault(copy.id(), new Watch(own.lagNs(), 0, false));
          Watch watch =
              Laggards.lags(twins) ? new Watch(own.lagNs(), 0, false) : judge(old, copy, own);
          next.put(copy.id(), watch);
          if (watch.stranded && !old.stranded) {
            newlyStranded.add(copy.node());
          }
        }
      }
    }
    watches = next;
    newlyStranded.forEach(
        node -> worth.put(node, Math.max(LEAST_WORTH, HANDICAP * worth.getOrDefault(node, 1.0))));
    worth.replaceAll((_, share) -> share + RECOVERY_A_SECOND);
    worth.entrySet().removeIf(each -> each.getValue() >= 1 || !map.isUp(each.getKey()));
  }

  private static Watch judge(Watch old, ShardCopy copy, ShardLoad report) {
    if (old.seconds < SECONDS_TO_JUDGE) {
      return new Watch(old.firstLagNs, old.seconds + 1, old.stranded);
    }
    long gainNsASecond = (old.firstLagNs - report.lagNs()) / SECONDS_TO_JUDGE;
    int seconds = copy.live() ? SECONDS_TO_CATCH_UP : SECONDS_FOR_A_NEW_COPY;
    return new Watch(report.lagNs(), 1, gainNsASecond < report.lagNs() / seconds);
  }

  Set<Long> copies() {
    return watches.entrySet().stream()
        .filter(each -> each.getValue().stranded)
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  /** For each node with a handicap, the share of its cores that it can be counted on for. */
  Map<Integer, Double> worth() {
    return Map.copyOf(worth);
  }
}
