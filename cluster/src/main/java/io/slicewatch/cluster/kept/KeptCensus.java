package io.slicewatch.cluster.kept;

import io.slicewatch.cluster.kept.EventKeeper.Extent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Finds the files of one lane that have an entry which no other node keeps. The lane's primary has
 * one, and each node tells it in every round what it has of the lane.
 *
 * <p>An entry counts as alone only after it has seemed so for several rounds running. That passes
 * over a node that restarts, a copy that trails, a lost report and a new primary alike.
 */
final class KeptCensus {
  private static final int ROUNDS_ALONE = 10;
  private static final int ROUNDS_OF_A_REPORT = 3;

  private record Report(List<Extent> extents, int round) {}

  /** A file's first entry that no other node has, and the round since which that is so. */
  private record Alone(long offset, int sinceRound) {}

  private final Map<Integer, Report> reportsByNode = new TreeMap<>();
  private Map<KeptFile, Alone> alone = Map.of();
  private int round;

  void take(int node, List<Extent> extents) {
    reportsByNode.put(node, new Report(extents, round));
  }

  /** Ends a round, and gives the files that need another copy. Each comes again if it gets none. */
  List<KeptFile> endRound() {
    round++;
    reportsByNode.values().removeIf(report -> round - report.round > ROUNDS_OF_A_REPORT);
    List<Extent> all =
        reportsByNode.values().stream()
            .flatMap(report -> report.extents.stream())
            .sorted(Comparator.comparingLong(extent -> extent.file().firstOffset()))
            .toList();
    Map<KeptFile, Alone> stillAlone = new HashMap<>();
    List<KeptFile> due = new ArrayList<>();
    Map<String, List<Extent>> byPath =
        all.stream().collect(Collectors.groupingBy(extent -> extent.file().path()));
    Map<Integer, NavigableMap<Long, Long>> runsByNode = new HashMap<>();
    for (Extent extent : all) {
      KeptFile file = extent.file();
      long offset =
          firstAlone(
              file,
              byPath.getOrDefault(file.path(), List.of()),
              runsByNode.computeIfAbsent(file.node(), node -> runsBesides(node, all)));
      if (offset < extent.endOffset()) {
        Alone before = alone.get(file);
        Alone now = before != null && before.offset == offset ? before : new Alone(offset, round);
        if (round - now.sinceRound < ROUNDS_ALONE) {
          stillAlone.put(file, now);
        } else {
          due.add(file);
        }
      }
    }
    alone = stillAlone;
    return due;
  }

  /** The unbroken runs of entries that other nodes keep, as their ends by their starts. */
  private static NavigableMap<Long, Long> runsBesides(int node, List<Extent> byFirstOffset) {
    NavigableMap<Long, Long> runs = new TreeMap<>();
    for (Extent other : byFirstOffset) {
      if (other.file().node() != node && !other.isTail()) {
        long first = other.file().firstOffset();
        Map.Entry<Long, Long> last = runs.lastEntry();
        boolean goesOn = last != null && last.getValue() >= first;
        runs.merge(goesOn ? runs.lastKey() : first, other.endOffset(), Math::max);
      }
    }
    return runs;
  }

  /**
   * A tail file may end with entries that were never committed, so it stands in only for itself.
   */
  private static long firstAlone(
      KeptFile file, List<Extent> namesakes, NavigableMap<Long, Long> runs) {
    long offset =
        namesakes.stream()
            .filter(other -> other.file().node() != file.node())
            .mapToLong(Extent::endOffset)
            .reduce(file.firstOffset(), Math::max);
    Map.Entry<Long, Long> run = runs.floorEntry(offset);
    return run == null ? offset : Math.max(offset, run.getValue());
  }
}
