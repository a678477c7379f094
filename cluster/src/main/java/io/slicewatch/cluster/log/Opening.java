package io.slicewatch.cluster.log;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.PackedMap;
import io.slicewatch.cluster.map.Segment;
import io.slicewatch.cluster.map.StoredRecords;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What each of a pair keeps on disk of how a segment began. An entry past {@code preparedEnd} shows
 * that the controller accepted it, even to a node that never heard so from the controller.
 *
 * @param follows the epoch of the segment before it
 * @param origin null in what earlier releases stored
 */
public record Opening(
    Segment segment, long follows, long preparedEnd, @Nullable SegmentOrigin origin) {
  /** Its name in the segment's folder. */
  public static final String FILE = "opening";

  /**
   * As much of the proposer's map as is needed to put the segment into an older map.
   *
   * @param branch that of the map's lineage
   * @param chain the log before this segment
   * @param members the nodes of that log
   * @param map only with a log's first segment, since an older map lacks the log itself
   */
  public record SegmentOrigin(
      long clusterId, long branch, LogChain chain, List<Member> members, @Nullable PackedMap map) {
    static SegmentOrigin of(ClusterMap map, LogChain chain) {
      return new SegmentOrigin(
          map.settings().clusterId(),
          map.control().lineage().branch(),
          chain,
          chain.nodes().stream().map(map::member).filter(Objects::nonNull).toList(),
          chain.open().epoch() == Segment.FOUNDING ? PackedMap.of(map) : null);
    }
  }

  /** The cluster that wrote such a file, or null if the file does not say. */
  public static @Nullable Long clusterOf(byte[] file) {
    List<Opening> read = StoredRecords.read(file, Opening.class);
    SegmentOrigin origin = read.isEmpty() ? null : read.getFirst().origin;
    return origin == null ? null : origin.clusterId;
  }
}
