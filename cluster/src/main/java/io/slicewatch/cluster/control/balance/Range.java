package io.slicewatch.cluster.control.balance;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.engine.PositionRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * One shard as the map wants it to be.
 *
 * @param copies the twins
 * @param leaving the copies that overlap it and run only until they are replaced
 */
public record Range(PositionRange positions, List<ShardCopy> copies, List<ShardCopy> leaving) {

  /** The ranges of a map, in order of position. */
  public static List<Range> of(ClusterMap map) {
    TreeMap<Long, Range> byFirst = new TreeMap<>(Long::compareUnsigned);
    for (ShardCopy copy : map.shards()) {
      if (!copy.leaving()) {
        byFirst.computeIfAbsent(copy.firstPosition(), _ -> empty(copy)).copies.add(copy);
      }
    }
    for (ShardCopy copy : map.shards()) {
      if (copy.leaving()) {
        long from = byFirst.floorKey(copy.firstPosition());
        Map<Long, Range> overlapped = byFirst.subMap(from, true, copy.lastPosition(), true);
        overlapped.values().forEach(range -> range.leaving.add(copy));
      }
    }
    return List.copyOf(byFirst.values());
  }

  static boolean anyCopyIsDown(ClusterMap map) {
    return map.shards().stream().anyMatch(copy -> !map.isUp(copy.node()));
  }

  private static Range empty(ShardCopy copy) {
    return new Range(positionsOf(copy), new ArrayList<>(), new ArrayList<>());
  }

  static PositionRange positionsOf(ShardCopy copy) {
    return new PositionRange(copy.firstPosition(), copy.lastPosition());
  }

  /** Whether both twins run, and no earlier move is still under way. */
  public boolean settled(ClusterMap map) {
    return leaving.isEmpty() && copies.stream().allMatch(c -> c.live() && map.isUp(c.node()));
  }

  /** The fewest live copies on nodes that are up that any one of its positions has. */
  public long runningCopies(ClusterMap map) {
    return runningCopies(map, _ -> true);
  }

  /** The same, counting only the copies with some IDs. */
  public long runningCopies(ClusterMap map, LongPredicate counted) {
    return runningHosts(map, counted).mapToLong(List::size).min().orElseThrow();
  }

  /** The nodes of those copies, once for each position at which they may become fewer. */
  public Stream<List<Integer>> runningHosts(ClusterMap map, LongPredicate counted) {
    List<ShardCopy> running =
        Stream.concat(copies.stream(), leaving.stream())
            .filter(copy -> copy.live() && map.isUp(copy.node()) && counted.test(copy.id()))
            .toList();
    // That is at the range's start, and just after the end of a copy.
    return Stream.concat(
            Stream.of(positions.first()), running.stream().map(copy -> copy.lastPosition() + 1))
        .filter(positions::contains)
        .map(position ->
            running.stream()
                .filter(copy -> positionsOf(copy).contains(position))
                .map(ShardCopy::node)
                .toList());
  }

  /** Whether a split after this position leaves two ranges. */
  boolean canSplitAfter(long position) {
    return positions.contains(position) && position != positions.last();
  }

  /** Its part of all positions, from 0 to 1. */
  double share() {
    return ((positions.last() - positions.first()) >>> 1) / (double) Long.MAX_VALUE;
  }

  /** Cuts between keys into pieces of one width, for a range with many more keys than pieces. */
  List<Long> evenCuts(int pieces) {
    long width = Long.divideUnsigned(positions.last() - positions.first(), pieces);
    return LongStream.range(1, pieces)
        .mapToObj(i -> (positions.first() + i * width) | 0xFFFF_FFFFL)
        .toList();
  }

  /** The start of the range, as operators see it. */
  public String name() {
    return "%016x".formatted(positions.first());
  }
}
