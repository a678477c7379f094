package io.slicewatch.engine.gaps;

import io.slicewatch.engine.gaps.GapNotice.Stretch;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The stretches in which cluster time was far from the nodes' wall clocks. A lane logs them as gaps
 * of no type, so every copy and every replay knows the same ones. They may be given in any order
 * and more than once, and no dismissal ends them.
 */
public final class Skews {
  private static final int MOST_KEPT = 1000;

  private final TreeMap<Long, Long> untilByFromNs = new TreeMap<>();

  /** Makes the notice of a stretch, ends included. */
  public static Stretch notice(long fromNs, long untilNs) {
    return new Stretch(
        fromNs, new Gap(1, Gap.SEVERAL_SOURCES, List.of(), fromNs, Gap.Reason.SKEW), untilNs);
  }

  public boolean cover(long timeNs) {
    Map.Entry<Long, Long> last = untilByFromNs.floorEntry(timeNs);
    return last != null && last.getValue() >= timeNs;
  }

  /** Returns false, and does nothing, if the notice is of another kind. */
  boolean add(GapNotice notice) {
    if (!(notice instanceof Stretch stretch) || stretch.gap().reason() != Gap.Reason.SKEW) {
      return false;
    }
    long fromNs = cover(stretch.atNs()) ? untilByFromNs.floorKey(stretch.atNs()) : stretch.atNs();
    Map<Long, Long> joined = untilByFromNs.subMap(fromNs, true, stretch.untilNs(), true);
    long untilNs = joined.values().stream().reduce(stretch.untilNs(), Math::max);
    joined.clear();
    untilByFromNs.put(fromNs, untilNs);
    if (untilByFromNs.size() > MOST_KEPT) {
      untilByFromNs.pollFirstEntry();
    }
    return true;
  }

  List<Stretch> notices() {
    return untilByFromNs.entrySet().stream()
        .map(each -> notice(each.getKey(), each.getValue()))
        .toList();
  }
}
