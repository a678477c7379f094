package io.slicewatch.cluster.shard;

import static java.util.Comparator.comparingInt;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.engine.PositionRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Chooses the copy of each range that scouts, and that goes on while its twin pauses. A catch-up
 * has the pace of the node with the most, so the nodes have as equal numbers as the twins' places
 * allow.
 */
final class FirstCopies {
  private final Map<PositionRange, List<ShardCopy>> twinsByRange;
  private final Map<Integer, List<ShardCopy>> chosenByNode = new TreeMap<>();

  private FirstCopies(List<ShardCopy> working) {
    twinsByRange =
        working.stream().collect(groupingBy(ShardSite::rangeOf, LinkedHashMap::new, toList()));
    working.forEach(copy -> chosenOn(copy.node()));
  }

  /** The IDs of those that are chosen among the live copies on nodes that are up. */
  static Set<Long> of(ClusterMap map) {
    return among(
        map.shards().stream().filter(copy -> copy.live() && map.isUp(copy.node())).toList());
  }

  static Set<Long> among(List<ShardCopy> working) {
    return new FirstCopies(working).choose();
  }

  private Set<Long> choose() {
    for (List<ShardCopy> twins : twinsByRange.values()) {
      ShardCopy copy = Collections.min(twins, comparingInt(twin -> chosenOn(twin.node()).size()));
      chosenOn(copy.node()).add(copy);
    }
    for (boolean evened = true; evened; ) {
      evened = false;
      for (int node : chosenByNode.keySet()) {
        int fewer = chosenOn(node).size() - 2;
        evened |= fewer >= 0 && passOn(node, fewer, new HashSet<>(Set.of(node)));
      }
    }
    return chosenByNode.values().stream().flatMap(List::stream).map(ShardCopy::id).collect(toSet());
  }

  /** Takes a choice from a node, along a chain of twins that ends on one with at most so many. */
  private boolean passOn(int node, int fewer, Set<Integer> tried) {
    for (ShardCopy copy : List.copyOf(chosenOn(node))) {
      for (ShardCopy twin : twinsByRange.getOrDefault(ShardSite.rangeOf(copy), List.of())) {
        if (tried.add(twin.node())
            && (chosenOn(twin.node()).size() <= fewer || passOn(twin.node(), fewer, tried))) {
          chosenOn(node).remove(copy);
          chosenOn(twin.node()).add(twin);
          return true;
        }
      }
    }
    return false;
  }

  private List<ShardCopy> chosenOn(int node) {
    return chosenByNode.computeIfAbsent(node, _ -> new ArrayList<>());
  }
}
