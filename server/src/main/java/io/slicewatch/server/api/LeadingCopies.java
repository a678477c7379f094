package io.slicewatch.server.api;

import io.slicewatch.cluster.map.ShardCopy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Tells which copies alerts are coming from. A twin may rest for minutes while the other copy of
 * its range goes on, so whatever speaks for a range must pass over a copy that <em>trails</em>.
 */
final class LeadingCopies {
  /** Twins take turns with their input, and their answers are not of one moment. */
  private static final long LEVEL_NS = TimeUnit.SECONDS.toNanos(2);

  private record Positions(long first, long last) {
    Positions(ShardCopy copy) {
      this(copy.firstPosition(), copy.lastPosition());
    }
  }

  private final Map<Long, Long> judgedNs;
  private final Map<Positions, Long> furthestNs = new HashMap<>();

  /** Takes, by copy, the cut of its furthest rule, where that is known. */
  LeadingCopies(List<ShardCopy> copies, Map<Long, Long> judgedNs) {
    this.judgedNs = judgedNs;
    copies.stream()
        .filter(copy -> copy.live() || copy.founding())
        .forEach(copy -> furthestNs.merge(new Positions(copy), judgedNs(copy), Math::max));
  }

  /** It is 0 for a copy that has not said, which so trails any that has. */
  long judgedNs(ShardCopy copy) {
    return Math.max(0, judgedNs.getOrDefault(copy.id(), 0L));
  }

  boolean trails(ShardCopy copy) {
    return furthestNs.getOrDefault(new Positions(copy), 0L) - judgedNs(copy) > LEVEL_NS;
  }

  /** How far a copy is behind its twin, or 0 if it is level or has not said. */
  long trailNs(ShardCopy copy) {
    return trails(copy) && judgedNs(copy) > 0
        ? furthestNs.getOrDefault(new Positions(copy), 0L) - judgedNs(copy)
        : 0;
  }

  /**
   * As many of these copies as cover their positions once. Of twins that are level, it takes the
   * earlier in the list.
   */
  List<ShardCopy> cover(List<ShardCopy> copies) {
    List<ShardCopy> sorted = new ArrayList<>(copies);
    sorted.removeIf(copy -> !copy.live() && !copy.founding());
    sorted.sort(
        Comparator.comparing(ShardCopy::firstPosition, Long::compareUnsigned)
            .thenComparing(this::trails));
    List<ShardCopy> cover = new ArrayList<>();
    for (ShardCopy copy : sorted) {
      if (cover.isEmpty()
          || Long.compareUnsigned(copy.lastPosition(), cover.getLast().lastPosition()) > 0) {
        if (!cover.isEmpty() && cover.getLast().firstPosition() == copy.firstPosition()) {
          cover.removeLast();
        }
        cover.add(copy);
      }
    }
    return cover;
  }

  static boolean coversAll(List<ShardCopy> cover) {
    long next = 0;
    for (ShardCopy copy : cover) {
      if (Long.compareUnsigned(copy.firstPosition(), next) > 0) {
        return false;
      }
      next = copy.lastPosition() + 1;
    }
    return !cover.isEmpty() && next == 0;
  }
}
