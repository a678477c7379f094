package io.slicewatch.engine.gaps;

import io.slicewatch.engine.gaps.GapNotice.Stretch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The stretches in which cluster time was far from the nodes' wall clocks. A lane logs them as gaps
 * of no type, so every copy and every replay knows the same ones. They may be given in any order
 * and more than once, and no dismissal ends them.
 */
public final class Skews {
  private static final int MOST_KEPT = 1000;

  /** By size, which is a notice's ID: the number of zero bits that the skew starts with. */
  private final TreeMap<Long, TreeMap<Long, Long>> stretchesBySize = new TreeMap<>();

  /** Makes the notice of a stretch, ends included. */
  public static Stretch notice(long fromNs, long untilNs, long skewNs) {
    long size = Math.max(1, Long.numberOfLeadingZeros(Math.abs(skewNs)));
    return new Stretch(
        fromNs, new Gap(size, Gap.SEVERAL_SOURCES, List.of(), fromNs, Gap.Reason.SKEW), untilNs);
  }

  /** The most that a skew is logged as. */
  public static long roundedUpNs(long skewNs) {
    return mostOf(notice(0, 0, skewNs).gapId());
  }

  /** The most that the skew was at a time, or 0 if there was none. */
  public long mostAtNs(long timeNs) {
    return stretchesBySize.entrySet().stream()
        .filter(each -> cover(each.getValue(), timeNs))
        .mapToLong(each -> mostOf(each.getKey()))
        .findFirst()
        .orElse(0);
  }

  private static long mostOf(long size) {
    return -1L >>> size;
  }

  private static boolean cover(NavigableMap<Long, Long> untilByFromNs, long timeNs) {
    Map.Entry<Long, Long> last = untilByFromNs.floorEntry(timeNs);
    return last != null && last.getValue() >= timeNs;
  }

  /** Returns false, and does nothing, if the notice is of another kind. */
  boolean add(GapNotice notice) {
    if (!(notice instanceof Stretch stretch) || stretch.gap().reason() != Gap.Reason.SKEW) {
      return false;
    }
    TreeMap<Long, Long> untilByFromNs =
        stretchesBySize.computeIfAbsent(stretch.gapId(), _ -> new TreeMap<>());
    long fromNs =
        cover(untilByFromNs, stretch.atNs())
            ? untilByFromNs.floorKey(stretch.atNs())
            : stretch.atNs();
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
    List<Stretch> all = new ArrayList<>();
    stretchesBySize.forEach((size, stretches) ->
        stretches.forEach((fromNs, untilNs) -> all.add(notice(fromNs, untilNs, mostOf(size)))));
    return all;
  }
}
