package io.slicewatch.cluster.clock;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * What a node has seen of the skew, which is how far cluster time is ahead of the nodes' wall
 * clocks. A record that a wall clock has dated is off by the skew of that moment. That may have
 * been mended since, or be too new to have been measured.
 *
 * <p>A node may have been away at that moment. So each tells the leader of past skews in its
 * heartbeats, and the leader's answers tell of all that it has heard of.
 */
public final class SkewHistory {
  private static final long SAMPLE_EVERY_NS = Duration.ofSeconds(1).toNanos();

  /** Their median outlasts the time that the leader takes to measure a step. */
  private static final int SAMPLES = 9;

  /** Clocks that were hours fast would otherwise spoil the records of the hours to come. */
  private static final long MOST_AHEAD_NS = Duration.ofMinutes(1).toNanos();

  private static final long NOISE_NS = Duration.ofMillis(2).toNanos();

  /** The size of a skew, and the latest date that it gave. Nodes store and send it. */
  public record PastSkew(long untilNs, long sizeNs) {}

  /** The sizes of skews, by the latest date that each gave. Later ones are smaller. */
  private final NavigableMap<Long, Long> sizeByUntilNs = new TreeMap<>();

  /** How far this node's wall clock was ahead of the median of all, lately. */
  private final Deque<Long> biasesNs = new ArrayDeque<>();

  private long sampledNs;

  /**
   * Takes a measurement.
   *
   * @param ownSkewNs how far cluster time is ahead of this node's own wall clock
   */
  synchronized void add(long skewNs, long ownSkewNs, long nowNs) {
    if (biasesNs.isEmpty() || nowNs - sampledNs >= SAMPLE_EVERY_NS) {
      sampledNs = nowNs;
      biasesNs.add(skewNs - ownSkewNs);
      if (biasesNs.size() > SAMPLES) {
        biasesNs.remove();
      }
    }
    // Later ones were dated while this node's own clock had jumped ahead.
    sizeByUntilNs.tailMap(nowNs + 2 * MOST_AHEAD_NS).clear();
    put(nowNs + Math.clamp(-skewNs, 0, MOST_AHEAD_NS), Math.abs(skewNs));
  }

  /** Takes skews that another node or an earlier process has seen, in any order. */
  synchronized void merge(List<PastSkew> others) {
    others.forEach(each -> put(each.untilNs, each.sizeNs));
  }

  private void put(long untilNs, long seenNs) {
    long sizeNs = seenNs;
    // Sizes within a sixteenth of each other share an entry, so there are only a few hundred.
    for (Map.Entry<Long, Long> last = sizeByUntilNs.floorEntry(untilNs);
        last != null && last.getValue() - last.getValue() / 16 <= seenNs;
        last = sizeByUntilNs.floorEntry(untilNs)) {
      sizeNs = Math.max(sizeNs, last.getValue());
      sizeByUntilNs.remove(last.getKey());
    }
    if (sizeNs > mostSinceNs(untilNs)) {
      sizeByUntilNs.put(untilNs, sizeNs);
    }
  }

  /** The largest skew that was measured while wall clocks gave this date, or a later one. */
  synchronized long mostSinceNs(long dateNs) {
    Map.Entry<Long, Long> first = sizeByUntilNs.ceilingEntry(dateNs);
    return first == null ? 0 : first.getValue();
  }

  /** The skews that were larger than a size, by more than the noise of measuring. */
  synchronized List<PastSkew> largerThan(long sizeNs) {
    return sizeByUntilNs.entrySet().stream()
        .filter(each -> each.getValue() > sizeNs + NOISE_NS)
        .map(each -> new PastSkew(each.getKey(), each.getValue()))
        .toList();
  }

  /** How far this node's wall clock usually is ahead of the median. */
  synchronized long usualBiasNs() {
    return biasesNs.stream().sorted().skip(biasesNs.size() / 2).findFirst().orElse(0L);
  }
}
