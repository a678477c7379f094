package io.slicewatch.cluster.node;

import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.Settings;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a node must know to start.
 *
 * @param self this node as it is now. The map follows if its machine, cores or memory have changed
 * @param seeds {@code host:port} of some members by ID, for use until the node has a map
 * @param founding set only at the explicit first start of a cluster, alike on every founder. It
 *     must never be stored and given again: a wiped node would found a second cluster
 */
public record NodeConfig(
    long clusterId, Member self, Map<Integer, String> seeds, @Nullable Founding founding) {

  /**
   * How a cluster begins. It may have a single member, and then accepts nothing until one joins.
   *
   * @param ruleFiles the first rules by file name, already known to compile; usually none
   * @param lanes how many lanes to start with, or 0 to go by the members' cores
   * @param shards how many ranges of positions to start with, or 0 to go by the members' cores
   */
  public record Founding(
      Settings settings,
      List<Member> members,
      Map<String, String> ruleFiles,
      int lanes,
      int shards) {}
}
